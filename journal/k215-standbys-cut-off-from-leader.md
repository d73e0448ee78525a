# K215: A client that reached only standbys learned of no failover

**Found by** an independent test of recorded histories (model-run).

**Cause.** Only the leader gave routes, and the standbys were cut off from it.

**Fix.** After 2 s the client lists its epochs, and a standby answers if it knows a later one.

**Rejected.** A standby that takes the leadership may reach no chunkserver, and would stall every volume for one client's sake.

**Still open.** A standby lists no relays, so such a client hangs if it does not reach the primary either (`test_standby_relays.py`). Each of its polls also waits 2 s for the leader. No fix was tried.

**Tests.** `PartialPartitionTest.StandbysThatDoNotReachTheLeaderNameANewPrimary`, `test_failed_links.py`.
