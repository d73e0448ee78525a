# K1093: a member resumed a copy from the history that a merge had lost

**Found by** an independent test of the fix of [K1006](k1006-earlier-cut-on-third-member.md) (model-run), on real processes. It is older than that fix.

**How it showed.** As in K1006, but the lagging member had returned, and was copying from the primary when the other two crashed. It took part in the merge. Whenever it was the primary later, the completed snapshot was `not found`.
Simulator scenarios then showed two variants that the tester had predicted. A member that had finished the pass kept the earlier cut, inside or outside the merge, so the replicas of the snapshot differed.

**Cause.** Neither the merge nor the check of a [fork](../../src/replication/README.md#forks) considered what a replica had copied. It resumed the copy with the lost target, dropped the cut (Y4), and never froze the real one.

**Fix.** What a replica has copied was stable, so it is compared with the merged log:

1. An open copy whose target or cut passes a fork is aborted before the start.
2. Blocks and frozen cuts cannot be undone. A seal reply carries their last `seq`. If the merged logs end below it, or below a reply's checkpoint, the merge waits for the third member.
3. A replica outside the merge checks that `seq` against its fork, and is rebuilt.

A copy from the merged log also passes the fork. To tell the two apart after a restart, a copy raises `stable_epoch` when it begins, not only when it ends. That missed the copies of 0.3.0: [K1210](k1210-upgrade-during-copy.md).

**Rejected.** Applying the fork to a member of the merge: the primary has started by then, so the fork would exclude both other members. Aborting every copy at a witnessed merge: a member that copies after a crash is unconfirmed, so an ordinary failover would repeat its copy.

**Cost.** Without a rollback, no stable `seq` passes the merged logs, so none of the three rules applies. After one, the copy is repeated, or the chunk waits for the third member or a forced recovery.
No format rises. The `seq` is an empty run in the seal reply, so a primary of 0.3.0 ignores the dispensable records of a member that is copying.

**Tests.** Three of `CopiedCutTest` fail without the fix. Two others show that nothing waits or is repeated without a rollback. The tester's script passes; it depends on sleeps, and is not in the repository.

## The remainder

Reading that fix (model-run) left two cases. Simulator scenarios then showed both: the replicas of a completed snapshot differed, or one lacked it.

| Case | Cause | Fix |
| --- | --- | --- |
| A rollback across the start of an epoch restores a voided write at the `seq` of the copied cut | Only `seq` values were compared, because a copy's epoch was only an upper bound | The source [names the epoch](k1204-learner-retired-without-rollback.md). All three rules now use the fork's lower limit for an epoch after the merged one |
| The seal arrives while the member freezes the cut, or writes blocks | The reply had only durable state | It includes what the operations in progress will store. A partial replica now also waits for them before it checks a fork |

**Rejected.** A seal that waits for the image would delay every failover by up to seven disk round trips.

**Cost.** None without a rollback, except during an upgrade: if a source of 0.3.0 sends blocks in an epoch that never serves and then stays down, a merge that relies on the writer can wait for it.

**Limit.** A merge of all three replies checks nothing, so it does not detect that both other members were rolled back. That destroys two copies.

**Tests.** `MergeWaitsForTheSourceOfAnUnfinishedFreeze` and both of `CopiedCutOfLaterEpochTest` fail without this fix.
