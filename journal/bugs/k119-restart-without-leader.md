# K119: A node that restarted without a leader could not serve

**Found by** an independent test of failovers and write ordering (model-run).

**Symptom.** A backup restarted while it was cut off from the controllers. The primary's death then stopped the chunk.

**Cause.** `Startup::Run` starts the shard only after a registration, and peers relay neither registrations nor assignments.

**Fix.** After a round of failed calls, the node sends its registration and first heartbeat through a peer that pings it. The leader makes all of its
usual checks of the disk. It counts the node as down, since later assignments would not reach it.

**Rejected.** A start without a registration would skip the rollback checks. A peer that vouches for the node could register under its name, so the messages are
encrypted with a key of the data directory.

**Cost.** 34 bytes in each node record. Such a start takes about 6 s if the controllers' packets are dropped.

**Tests.** `PartialPartitionTest.BackupStartsThroughAPeerAndGetsNoGrant`, `test_restarted_node_cannot_serve_without_leader`.
