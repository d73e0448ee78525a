# A drain or removal right after a restore moved nothing

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** `node drain` and `node remove` succeeded at once for the three nodes with the only copies of a volume that was created after the backup.

**Cause.** A node counted as empty if no chunk record named it. Restored records do not name it for what it got after the backup.

**Fix.** A node is also not empty until it has reported since the restore, and no replica that it reported belongs to an unverified or unknown chunk.
The leader stores that in the node's record (`reconciled_floor`), so that a node which is down much later can still be drained. The removal of a node that is
down declares it lost, as before, but only after the time in which every running node reports. A retained replica does not hold up a drain, which is
the first step of giving it up; the command and the status name it.

**Cost.** One etcd write for each node after a restore.

**Tests.** `LaterVolumeRestoreTest.DrainWaitsForTheReportAndThenMovesTheReplica` and `RemovalOfRunningNodesMovesTheirReplicas`, `test_drain_after_restore_moves_nothing`.
