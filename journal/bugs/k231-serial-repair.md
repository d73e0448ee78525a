# K231: The repair of scattered blocks stalled requests

**Found by** an independent test of the store (model-run).

**Symptom.** A read over 512 damaged blocks took 32 s on 5 ms disks. The repair of a slow backup deposed a healthy primary four times.

**Cause.** Each damaged range took a whole image update, while all checkpoints were held.

**Fix.** A step exports its span once, and the primary passes on only the damaged ranges, for one update. That read takes 2.0 s.

**Cost.** The source also reads the intact blocks between them.

**Rejected.** Writing the whole span: the source may have lost a write that the target has.

**Tests.** `DamageTest.RepairOfScatteredBlocksOnASlowBackupDelaysNoWrite`, `test_read_waits_for_serial_repair`.
