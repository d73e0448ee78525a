# K1093: a member resumed a copy from the history that a merge had lost

**Found by** an independent test of the fix of [K1006](k1006-earlier-cut-on-third-member.md) (model-run), on real processes. It is older than that fix.

**How it showed.** As in K1006, but the lagging member had returned, and was copying from the primary when the other two crashed. It took part in the merge. Whenever it was the primary later, the completed snapshot was `not found`.
Simulator scenarios then showed two variants that the tester had predicted. A member that had finished the pass kept the earlier cut, inside or outside the merge, so the replicas of the snapshot differed.

**Cause.** Neither the merge nor the check of a [fork](../../src/replication/README.md#forks) considered what a replica had copied. It resumed the copy with the lost target, dropped the cut (Y4), and never froze the real one.

**Fix.** What a replica has copied was stable, so it is compared with the merged log:

1. An open copy whose target or cut passes a fork is aborted before the start.
2. Blocks and frozen cuts cannot be undone. A seal reply carries their last `seq`. If the merged logs end below it, or below a reply's checkpoint, the merge waits for the third member.
3. A replica outside the merge checks that `seq` against its fork, and is rebuilt.

A copy from the merged log also passes the fork. To tell the two apart after a restart, a copy raises `stable_epoch` when it begins, not only when it ends.

**Rejected.** Applying the fork to a member of the merge: the primary has started by then, so the fork would exclude both other members. Aborting every copy at a witnessed merge: a member that copies after a crash is unconfirmed, so an ordinary failover would repeat its copy.

**Cost.** Without a rollback, no stable `seq` passes the merged logs, so none of the three rules applies. After one, the copy is repeated, or the chunk waits for the third member or a forced recovery.
No format rises. The `seq` is an empty run in the seal reply, so a primary of 0.3.0 ignores the dispensable records of a member that is copying.

**Limits, by reading.**

- Only `seq` values are compared. A rollback across the start of an epoch may restore other records with those values.
- A seal reply omits an image update that is still in progress.
- A merge of all three replies checks nothing, so it does not detect that both other members were rolled back.

**Tests.** Three of `CopiedCutTest` fail without the fix. Its other two show that nothing waits or is repeated without a rollback. The tester's script passes; it depends on sleeps, and is not in the repository.
