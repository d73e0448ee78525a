# K641: a damaged member ended the wait for its own writes

**Found by** a model-run audit, and shown on real processes by an independent test of its leads.

**How it showed.** Two members acknowledged a write, and the power failed, also for the writer. One came back from an older copy, and the other had one flipped
bit in its identity file. After 12 s the chunk served the old page, and the damaged node's intact log, the last copy of the write, was formatted.

**Cause.** Without a witness, the leader let a merge pass once the third member was *lost*, and damage counted as that. No operator was asked.

**Fix.** Only an operator's command waives the witness (`IsLossAccepted`): a removal of the stopped node, a replacement of its disk, or a forced recovery. Beside a known copy, only
the forced recovery does. The status names it once the writer's 12 s have passed. A store is erased only when the two other members are in sync, so it stays until then.

The first design refused only beside a known copy. That leaves the same loss after a rollback in place, which nothing detects. So the stricter rule was taken.

**Cost.** One damaged store or replica, a crash of another member and a dead writer now need one command, although usually nothing is missing. That is K651's wait, with
"damaged" for "down". With a running or closed writer, nothing changes. The simulator met that wait in 4 of its first 400 seeds, and its operator now follows the status.

**Tests.** `WitnessTest.DamagedHolderNeedsAForcedRecovery` and `DamagedHolderNeedsNoCommandBesideAWitness`, `WitnessUpgradeTest.OnlyAForcedRecoveryEndsTheWaitOfACopy`,
which replaces `RemovalEndsTheWaitOfACopy`, and `test_damaged_holder_ends_wait_beside_copy` with real processes.
