# K1310: another chunk's record hides an undone forced recovery

**Found by** an independent test of the fix of [K1230 and K1233](k1230-k1233-ignored-recovery-evidence.md) (model-run), in 3 of 3 runs on real processes. The code before that fix has it too.

**How it showed.** The first chunk of a volume had the faults of K1230, and the second was on three other nodes. With the `.recovery` file, a running writer and a running reader, the cluster became healthy, and the reader got the earlier data.

**Cause.** `LacksReportedRecovery` made a volume wait only if no chunk's record had the recovery's writer epoch. A recovery gives that epoch to every chunk (F4), so an uninvolved one satisfied the rule.

**Fix.** A forced recovery stores its chunks' indexes and its metadata version in the volume's record, and so in every summary and the `.recovery` file. A restored chunk in that list waits until a reported record of it has at least that version.

**Rejected, not built.** Requiring the writer epoch of each chunk. Only the recovered chunk's nodes are sure to have saved it, and a restore can leave chunks with different epochs for good. Intact chunks would then need a forced recovery.

**What remains, by reading.** A client's report names no chunks, and nor does a recovery by 0.3.0. With only such evidence, another chunk's record still ends the wait. A node that has saved that record has normally saved the summary too. K8's row has this.

**Cost.** A few bytes in the summaries for each forced recovery. If etcd is lost just after one, before any of the chunk's nodes has saved its record, the chunk needs a forced recovery again.
By reading, so it may if the leader died between storing the list and changing the chunk, and the backup is older.

**Test.** `RecoveryEvidenceTest.ChunkOnOtherNodesHidesNoEarlierHistory`, which was an expected failure before the fix.

**A later test.** The finder's case passes in 2 of 2 runs with the fix, and in that independent test (model-run), 12 restores after ordinary forced recoveries needed no second one.
