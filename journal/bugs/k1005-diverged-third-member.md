# K1005: a cancelled write disappeared, and a returning member skipped acknowledged writes

**Found by** reading the fixes of [K320](k320-read-write-disappears.md) and [K1043](k1043-short-witness-report.md) (model-run). Both halves were then shown in simulator scenarios, and the second as [K1063](k1063-many-unreported-markers.md) on real processes.

**How it showed.**

1. The first attempt of a write was delayed, its retry lacked space, and a discard had it cancelled. The delayed copy committed and was read. After a rollback in place, the merge with the writer as its witness lacked it.
2. Member A checkpointed records that a rollback removed from the others. The merge appended fewer no-ops than A had records, here because their writer had closed. A returned, skipped acknowledged writes, and kept the lost ones.

**Cause.** The writer stopped listing a write when it failed. And the no-ops were an estimate of what A might have, which nothing checked ([K1000](k1000-third-member-skips-records.md)).

**Fix.**

1. After a write has failed with an unanswered attempt, the writer is no witness for that chunk, until the acknowledged prefix includes a later request. The primary admits no delayed copy behind such a request, so that prefix has any record of the failed write.
2. A witnessed merge adds a *fork* for each replica that has not replied: its epoch, and where the merged logs ended. Forks belong to the started log, so they survive restarts and later merges. A replica whose stable records pass its fork does not start, and is rebuilt.
   Without a rollback, no stable record is beyond a fork.

**A first attempt** reported that replica lost at once. `SurvivesACrashOfTheNewPrimary` then hung: the other two were unconfirmed, and needed its seal reply as their witness. It now waits until they are in sync.

**Rejected.** Rebuilding every member that a witnessed merge leaves out would cost a copy after each ordinary double crash. Deleting the no-ops would reopen K1000 for a member of 0.3.0, which checks no fork.

**Cost.**

- After such a rollback the returning member is rebuilt, and the chunk needs both other members until then. If one of them is lost first, the chunk waits until the diverged member is removed too, and a recovery is forced.
- After such a failed write, a merge that needs a witness waits for the third member, until a later request is acknowledged ([K1092](k1092-pipelined-discard.md)).
- A fork takes 120 bytes of a state entry, until its replica has started a later epoch and a merge has followed ([K1091](k1091-combined-forks.md)). There are at most four for a replica.
- No format rises: forks are encoded as empty runs and ranges. A merge with a member that has started under 0.3.0 drops them. A primary of 0.3.0 ignores the dispensable records of a seal reply that has any.

**Fixed later.** A member that was copying from the lost history: [K1093](k1093-open-copy-across-merge.md).

**Tests.** `CancelledWriteTest` and two of `ReturningMemberTest` fail without the fix. Also `HistoryForkTest`, the model `rollback`, `WitnessReportTest` and `DelayedCopyDoesNotFollowARecordThatExcludesIt`.
