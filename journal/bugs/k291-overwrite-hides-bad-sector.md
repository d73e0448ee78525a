# K291: a later overwrite hid a bad sector from its repair

**Found by** an independent test of disk faults (model-run).

**Symptom.** An unreadable block got a partial write, and much later a whole one. Its checkpoint failed for 10 s, although a good copy was in sync.

**Cause.** Each retry took the same records, and so needed the block. The repair's digest overlaid all records, and found no damage.

**Fix.** Once a digest has cleared the damage, the retry takes all records that may be checkpointed.

**Cost.** That checkpoint can be as large as the log.

**Test.** `CorruptionTest.RetriedCheckpointReachesTheRecordThatOverwritesItsBadSector`.
