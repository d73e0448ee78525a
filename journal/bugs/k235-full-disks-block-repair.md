# K235: Full disks blocked a repair

**Found by** an independent test of the store (model-run).

**Symptom.** All disks were full, and each member had another damaged block within one read. The read timed out after 57 epochs.

**Cause.** A repair wrote the block's other slot, which needs space.

**Fix.** A repair that lacks space overwrites the damaged blocks in place. On a copy-on-write file system, that needs space too.

**Cost.** None: a crash leaves the blocks damaged, as they were.

**Tests.** `test_full_disks_block_read_of_damaged_block`.
