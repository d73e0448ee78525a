# K226: records of unavailable chunks blocked large writes to others

**Found by** an independent test of the store (model-run).

**Symptom.** With two of six nodes down, a write of a quarter of the log to a chunk that had its quorum timed out, and caused a failover every 3 s.

**Cause.** A record that extends its prefix is exempt from the limit on records that cannot be checkpointed. If its chunk then loses the quorum, it keeps that space.

**Fix.** While that limit is exceeded, a replica that commits nothing moves such records to overflow files. It gives up if an epoch starts meanwhile, since that may void them.

**Rejected.** Applying the limit to those records too: the largest write would then wait for the same records.

At first that needed free space of twice the log, like the files of a partial replica. It now goes on until the disk is low on space, when the writes that need it are refused anyway.

**Cost.** The other writes wait for 1 to 2 s.

**Tests.** `test_unavailable_chunks_hold_log` and `SpaceTest.StalledRecordsLeaveTheLogOfADiskThatIsAlmostLow`.
