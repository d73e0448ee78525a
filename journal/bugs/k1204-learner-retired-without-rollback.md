# K1204: A fork retires a learner although nothing was rolled back (open)

**Found by** the simulator, in seed 4989 with `--faults clones` and in seed 82519, each on an intermediate commit. It is a regression of the forks of K1005.

**Symptom.** A learner logs that a merge lacks stable records "after a rollback of another member", and is replaced. Its copy starts again. Nothing is lost.

**Cause.** In 4989, seq 111 became stable in epoch 3. Only its primary started epoch 7, and the learner copied checkpoint 111 from it. A copy takes the receiver's sealed epoch as the stable epoch, which is only an upper bound.
The witnessed merge of epoch 8 had the merged epoch 3, checkpoint 110 and record 111. For an epoch after the merged one, `HistoryFork::Excludes` trusts only the merged checkpoint, so it excluded 111.
Removing the forks of returned members (K1091) does not cover this.

**Why it is open.** The higher limit would be unsafe: after a real rollback, epoch 7 could have served, with another record at 111. The learner would have to store the epoch in which its source's checkpoint became stable.
That changes the reply to a copy, and a value on which R3 and the forks depend, to save one repeated copy. It was not attempted.

**Test.** The expected failure `ReplacementTest.LearnerKeepsItsCopyFromAnEpochThatNeverServed`.

**It also failed the mutation check now and then.** That check took the first failing seed that any worker reported, and failed if the seed also failed without the mutation. Seed 1751 with `scatter_writes,interrupt_recoveries` did, by this bug.
Once, this bug's violation also counted as catching a mutation. The check now ignores that violation, and searches on after a seed that fails either way. A mutation still needs a seed that fails only with it.
