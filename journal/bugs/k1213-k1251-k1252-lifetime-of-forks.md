# K1213, K1251 and K1252: forks were removed too late, or too early

| ID | Found by | How it showed | Cause | Fix |
| --- | --- | --- | --- | --- |
| K1213 | An independent test of the core (model-run) | After five merges without it, a member that had begun its copy before the last one refused to start. It was rebuilt, or the chunk had no primary | Its forks stayed until its start. The fifth was [combined](k1091-combined-forks.md) with the fourth, and so excluded the copied blocks | A serving primary removes the forks of a replica that copies from it, which has passed them by then |
| K1251 | The simulator, in seed 32562 of an intermediate commit | A member was rebuilt without a rollback, after 140 epochs that did not serve | It had served as the primary in between, but a primary never removed its own forks. One was combined with a later one | A primary removes its own. Two forks with the same checkpoint are combined first |
| K1252 | Reading these (model-run), and then a simulator scenario | A member resumed a copy from a lost history, as in [K1093](k1093-open-copy-across-merge.md), and lacked a snapshot | It was in the merge, so it had no fork of its own, and stopped before its start. The third member's fork was gone when it returned | A replica aborts a copy that it has not compared with the merged epoch's log |

**Rejected.** A fork for each member of the merge would exclude one that knows of a stable `seq` which it never received. Keeping every fork would let a crash loop fill the state entry.

**Cost.** A member that misses two changes of the primary during its copy begins that pass again.

**Limit.** Five forks of one replica can still be combined around a copy from an epoch that never served, or whose primary crashed before it had stored the removal. That rebuilds an intact replica.

**Not traced.** In seed 32562, the leader asked for a handover to the member that reached the witness, but granted each epoch to the same primary, until that member counted as down 0.6 s later.

**Tests.** `CopyAfterSeveralForksIsKeptThroughAnother`, `PrimaryRemovesItsOwnForks` and `MemberOfTheMergeAbortsItsCopyAfterLaterMerges` fail without their fixes. Also `CombinesForksWithTheSameCheckpointFirst`.

**A later test.** Eight rounds of [an independent check of recorded histories](k1211-k1212-repeated-writes-and-snapshots.md) (model-run) had these fixes and K1250's, and showed no loss, wrong answer or stalled probe.

**Seed 59343 of `207f5f2b`** shows the limit above, as a debugger confirmed. A member with forks of epochs 2, 4 and 6 took part in the merge of epoch 7, and took the floor 200 of epoch 6. Its primary lost power 130 ms later.
Epochs 8 and 9 each added a fork, and those of 6 and 8 were combined. Neither excluded the floor, but their combination did, with the earlier one's checkpoint of 186. No disk was rolled back.

No fix was attempted. Another choice of the pair only moves the case, since each combination excludes something. `CopyOfAnUnservedEpochIsKept` is expected to fail: its trace has the same combination and refusal, and it depends on no seed of a search.
Its first version passed after unrelated changes, because extra epochs made another pair the closest. It now keeps the earlier forks 16 epochs apart, and failed with each of 24 start times. It counts as the expected failure only if the write times out after a member has refused its start for another history.

**Leads of that test, by reading and not reproduced.** A member that is upgraded during an outage may be refused as a witness's partner, since K1210's fix takes an unserved sealed epoch as stable. An idle chunk's copy may begin again after both its source and its receiver restart.
