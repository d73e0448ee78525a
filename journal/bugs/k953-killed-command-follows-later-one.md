# K953: a killed command took effect after a later one

**Found by** an independent test of the operator's tools (model-run). It is a variant of K662.

**How it showed.** A link delayed the request of `volume delete`, without `--force`, by 4 s, and the command was killed. `mkfs` and a write then succeeded, and the volume was deleted.
A killed `node remove` also removed a node after `node drain --cancel` had reported it back in service.

**Causes.** Only requests with a ticket overtook a delayed one, and `mkfs`, a mount and NBD only open the volume. And tickets ordered the starts of executions, not their changes:
a removal probes its node for 300 ms before it stores anything.

**Fix.** A writer's open overtakes the administrators' tickets for its volume. The executions for one volume or node run in order. Snapshot and clone requests store their change
first and then wait for every chunk, so they wait for their turn but delay no later command.

**Option not taken.** Sending the writer epoch as a condition of the deletion would have covered one command, and refused `--force` beside a restarting writer.

**Cost.** A command can wait for an earlier one on the same subject, for that one's timeout. A writer that opens its volume more often than once in a round trip
delays the administrator's commands on that volume, until it stops or is revoked.

**Tests.** `CopyOfAKilledDeletionFollowsNoWritersOpen` and `RunningRemovalFollowsNoLaterCancellation` fail without the fix. Both original reproductions pass with it.

## A wait for the lock, and frequent opens

**Found by** reading the fix (model-run). The ticket was checked before the wait for an earlier command, so a killed deletion that waited there still followed a writer's open. The opens are now checked after that wait.

An attempt that an open has overtaken now keeps further opens out until its next attempt starts, as a restore does ([K893](k893-overtaken-restore.md)). That ends the delay under **Cost**.
If the command was killed, a writer's open waits for 1 to 5 s. `WaitingDeletionFollowsNoWritersOpen` and `FrequentOpensOvertakeOnlyOneAttempt` show both.
