# K81: A client that was cut off from the leader missed every failover

**Found by** an independent test of replication (model-run).

**Symptom.** A writer that reached both standbys and every chunkserver waited forever after a handover.

**Cause.** Only the leader answered requests for routes.

**Fix.** A standby relays the connection (`LeaderRelay`), if the caller has found that the leader answers only the standby (`RelaySelector`).
That also covers opens, commands and chunkservers.

**Rejected.** Routes from the standby's copy of the metadata would not serve an open. A standby that always relays would execute a slow
open three times, because a client then asks every controller.

**Cost.** Each standby calls the leader four times a second. Clients of earlier releases do not ask for a relay.

**Tests.** `LeaderFailureTest.ClientThatIsCutOff*`, `.NodesThatAreCutOff*` and `.RelayedRequestHasTheRightsOfItsSender`, `test_client_cut_from_leader_misses_failover`.
