# K1310: another chunk's record hides an undone forced recovery (open)

**Found by** an independent test of the fix of [K1230 and K1233](k1230-k1233-ignored-recovery-evidence.md) (model-run), in 3 of 3 runs on real processes. The code before that fix has it too.

**How it showed.** The first chunk of a volume had the faults of K1230, and the second was on three other nodes. With the `.recovery` file, a running writer and a running reader, the cluster became healthy, and the reader got the earlier data.

**Cause.** `LacksReportedRecovery` makes a volume wait only if no chunk's record has the recovery's writer epoch. A recovery gives that epoch to every chunk (F4), so an uninvolved one satisfies the rule.

**Why it is open.** No fix was attempted, because none could have been verified in time. The bug is fixable.

| Option, not built | Obstacle |
| --- | --- |
| Require that epoch of each chunk | Only the recovered chunk's nodes are sure to have saved it, and a chunk that a later resize adds can have a lower one. Intact chunks would then need a forced recovery |
| Store the recovered chunks' indexes with the epoch, in the volume's record, the summaries and the clients' reports, and require it of those | None is known |

**Test.** `RecoveryEvidenceTest.ChunkOnOtherNodesHidesNoEarlierHistory` is expected to fail.
