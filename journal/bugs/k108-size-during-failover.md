# K108: the old size during the failover of a controller

**Found by** an independent test of the connectors (model-run).

**Symptom.** After a resize and the leader's crash, a mount gave `ENOSPC`, and NBD exported the old size.

**Cause.** They waited 2 s and 0.5 s for the size, and an election takes over 3 s.

**Fix.** An allocation waits without a timeout. `statfs` and an NBD handshake wait for 8 s. They then still use the last known
size, so that a client can reconnect while no controller runs.

**Cost.** Without any controller, a write to a full file system waits, and `statfs` and a handshake take 8 s.

**Tests.** `test_resized_volume_is_full_during_controller_failover`.
