# K235: Full disks blocked a repair

**Found by** an independent test of the store (model-run).

**Symptom.** All disks were full, and each member had another damaged block within one read. The read timed out after 57 epochs.

**Cause.** A repair wrote the block's other slot, which needs space.

**Tests.** `test_full_disks_block_read_of_damaged_block`.
