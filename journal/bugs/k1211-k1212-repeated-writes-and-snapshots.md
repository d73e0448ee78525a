# K1211 and K1212: a merge repeated a write behind a snapshot's cut, or not at all

**Found by** an independent test of the core (model-run), on real processes. Both are gaps in the fix of [K320](k320-read-write-disappears.md).

**How they showed.** A write was committed and read, but not answered. Two members crashed, and one was rolled back in place. The writer then learned a new snapshot's ID from another chunk.

| ID | Result | Cause |
| --- | --- | --- |
| K1211 | The snapshot lacked the write, but had a later one | The repeated write had the writer's present ID, so it made the cut |
| K1212 | A read returned the older contents | The chunk's previous snapshot had no description, so X4 held the write. The merge took that for a write that was never committed |

**Fix.** The writer's report has the ID that it had at each write's issue. The merge uses that one, or the log's if it is higher. A write that was issued before the writer learned of a snapshot may always be in it.
X4's wait does not apply to repeated writes, because a rollback can remove the description too. More than 64 such cuts need the third member.

**The same mistake.** If the merged logs had a gap before a cut, the write was refused and then repeated behind that cut, although it may belong in the gap. That merge now waits for the third member, and the refusal is removed.
The other outcomes of a repeated write, such as a missing dependency, show that it was never committed.

**Rejected.** Putting the write into the gap would change R2, which followers of 0.3.0 also apply. Deleting the pending snapshot would let a chunkserver decide a deletion (X9).

**Cost.** That wait also occurs without a rollback ([K651](k651-wait-for-a-dead-writer.md)). It takes a member that is down, another that has crashed, and an unanswered write that a cut has passed on both others. If the member is lost, only a forced recovery ends it.
A report has one more number for each write.

**Tests.** Both of `WriteBeforeCutTest` fail without the IDs in the report. `LogExtensionTest` has K1212 and the limit. The two original tests pass; they depend on sleeps, and are not in the repository.

**A later test.** An independent check of recorded histories (model-run) found no loss or wrong answer in 24 rounds with 793,004 writes, 1,458 kills, 93 rollbacks and 3,584 snapshots.
Of its 739 probes, 4 stalled, all beside a chunkserver of 0.3.0: the logs of three match K1003, and one was not traced.
