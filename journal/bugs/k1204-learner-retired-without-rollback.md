# K1204: A fork retired a learner although nothing was rolled back

**Found by** the simulator, in seed 4989 with `--faults clones` and in seed 82519, each on an intermediate commit. It is a regression of the forks of K1005.

**Symptom.** A learner logged that a merge lacks stable records "after a rollback of another member", and was replaced. Its copy started again. Nothing was lost.

**Cause.** In 4989, seq 111 became stable in epoch 3. Only its primary started epoch 7, and the learner copied checkpoint 111 from it. A copy took the receiver's sealed epoch as the stable epoch, which is only an upper bound.
The witnessed merge of epoch 8 had the merged epoch 3, checkpoint 110 and record 111. For an epoch after the merged one, `HistoryFork::Excludes` trusts only the merged checkpoint, so it excluded 111.
Removing the forks of returned members (K1091) does not cover this.

**Fix.** The source of a copy names an epoch that has served, and in which all that it sends was stable. The receiver stores that one.
The same mistake was in two other places, where a replica takes a stable `seq` in an epoch that may never serve: a source that is asked to checkpoint, and a primary that checkpoints a damaged record. Both now get the epoch with the `seq`.

**Rejected.** The higher limit would be unsafe: after a real rollback, epoch 7 could have served, with another record at 111. Starting no learner before the epoch serves would miss a joining member, and those two places.

**Cost.** Eight bytes in three messages of a copy. No format rises. Release 0.3.0 names no epoch, so the sealed one still counts beside it.

**Tests.** `ReplacementTest.LearnerKeepsItsCopyFromAnEpochThatNeverServed`, which was an expected failure, and `CopyTakesTheStableEpochOfItsSource`.

**It also failed the mutation check now and then.** That check took the first failing seed that any worker reported, and failed if the seed also failed without the mutation. Seed 1751 with `scatter_writes,interrupt_recoveries` did, by this bug.
The check now takes the lowest failing seed, so its result is deterministic. That seed must pass without the mutation.
