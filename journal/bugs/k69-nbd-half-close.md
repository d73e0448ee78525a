# K69: a half-close let a dead NBD client overwrite an acknowledged write

**Found by** an independent test of the connectors (model-run).

**Symptom.** A client was killed during an outage with over 65 MiB queued. A client that had connected earlier wrote the same block and half-closed its
Unix socket, or `cleat nbd` got `SIGTERM`. Its write was acknowledged, and the dead client's then overwrote it.

**Cause.** A write waits for the unread requests of closed connections. Of two closed ones, the one that had connected first went first.

**Fix.** Connections are ranked when their hangup is first seen, and before `SIGTERM` shuts the sockets down. That alone is not enough
if the server is paused across both hangups. Of hangups seen together, a full close therefore goes first: its client can get no acknowledgment.

**Cost.** None: the `poll` for each write existed before.

**Test.** `test_half_closed_successor_follows_a_client_that_ended_at_the_same_time` reads the old bytes without the fix.
