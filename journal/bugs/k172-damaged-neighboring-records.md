# K172: two damaged records cost writes that had an intact copy

**Found by** an independent test of real processes (model-run), as two variants of K43.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With writes of 512 bytes, one flipped payload bit in each of two logs kept both stores from opening | A block had one checksum for its batch's directory and the payloads beside it | The directory has its own, in the unused half of its size field |
| Two unaligned neighbors, each damaged on another replica, were lost | Both replicas checkpointed their damaged record into the block that the two share | A primary fetches its damaged records, before it starts and before it checkpoints them |

**Failed attempt.** Fetching only at the start still lost the block if the other holder started late, or the damage was found later.

**Rejected.** CRC32C can locate one flipped bit, but would accept about 1 in 130,000 blocks with other damage as corrected.

**Cost.** One checksum of about 100 bytes for each record. Damage in a directory still costs the store, and every record in a damaged block counts as damaged.

**Tests.** `CorruptionTest.PayloadDamageBesideDirectoryCostsOneRecordUntilItIsReplaced` and `test_damaged_neighboring_records`.
`DamagedDirectoryBelowLaterBatchFailsRecovery` had flipped a payload byte, and now flips one of the directory.
