# K227: A recovery waited for a deposed, lossy primary

**Found by** an independent test of degraded links and disks (model-run).

**Symptom.** The primary's links lost large packets. Epochs alternated between it and one backup, and writes waited for 23 to 60 s.

**Cause.** Its small seal reply arrived, so the merge needed a record that only it had. The controller avoided only the last holder, and never tried the third member.

**Fix.** A seal reply says that its sender's last records as primary had stalled. The next merge leaves it out, like a damaged replica. After two releases in turn, the third member gets the grant.
With six loss rates from 25 to 60%, the longest waits were 3.3 to 9.4 s.

**Cost.** That merge waits up to 300 ms for the third reply.

**Rejected.** A second merge in the same epoch: a no-op that was staged for the first would become live at a restart.

**Tests.** `SlowRecoveryTest.BackupsServeWithoutRecordsThatTheLastPrimaryCannotSend`, `test_recovery_waits_for_deposed_lossy_primary`.
