# K265: bad sectors on two members blocked each other's repair

**Found by** an independent test of disk faults (model-run).

**Symptom.** Two or three members each had one unreadable block, a different one, and each block got a write of 512 bytes. After 10 s the replicas were reported lost, and the chunk stayed
unavailable with all nodes up.

**Cause.** Each checkpoint failed at its own block, and a repair took blocks only from a source that had checkpointed through `stable_seq`.

**Fix.** If its checkpoint fails, the source of a repair overlays its stable records on its image, as a digest does.

The same test found that a backup with a full disk could not repair its primary, so that the other backup's copy and all writes stopped. That had the same cause.

**Rejected.** Storing the block as damaged after 10 s: errors that last that long on all three disks would lose it.

**Cost.** None.

**Test.** `DamageTest.ReplicasWhoseCheckpointsFailAtDifferentBlocksRepairEachOther`.
