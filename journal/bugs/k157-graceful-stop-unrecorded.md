# K157: A moved directory was distrusted after a graceful stop

**Found by** an independent test (model-run) of the fix for [K2](k2-undetected-rollback.md).

**Symptom.** After `cleat dev down`, one directory was moved and another node's disk was replaced. Two intact replicas ran, but the chunk stayed unavailable.

**Cause.** Only the leader records a graceful stop, and the controllers had stopped first. `Startup::DetectCopy` then needs a reply of the member whose
disk was replaced.

**Fix.** The node records a graceful stop in its own `identity` file, with the boot count and the log's final position. A copy is complete if it has that
record, its log has reached the position, and the controller knows no later boot. The position catches a copy that took the log before the stop and the
identity after it. The leader's record of final positions is gone. `282ee11` did not have the bug.

**Cost.** One durable write at each stop, beside the last heartbeat.

**Tests.** `RecentRollbackTest.CopyAfterGracefulStopWithoutControllerVotesAtOnce`, `CopyWithLogFromBeforeGracefulStopDoesNotVote` and
`test_graceful_stop_distrusts_moved_directory`.

That record also lost a write, in an independent test of upgrades (model-run): a leader of `282ee11` kept the field through a registration, so a later crash
counted as a graceful stop. The test's script passes without the record.
