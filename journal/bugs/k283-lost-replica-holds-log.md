# K283: a lost replica kept its records in the shared log

**Found by** a review of the store's code (model-run), and shown by a unit test.

**Symptom.** Beside a replica whose image was missing, the log had no room for a large record of any other chunk.

**Cause.** Such a replica takes no checkpoint, and keeps its records until it is replaced. That waits for as long as its chunk has no quorum.

**Fix.** While the log is short of space, it moves them to overflow files, like a partial replica.

**Cost.** Disk space for those records.

**Test.** `CorruptionTest.RetiredReplicaKeepsItsRecordsOutsideAFullLog`.
