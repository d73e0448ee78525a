# K209, K210, K212, K215: single failed links stopped failovers and repairs

**Found by** an independent test of recorded histories (model-run).

| Bug | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| K209 | No failover completed while the leader's path to etcd dropped large packets | Probes and keepalives are small, and a batch of grants is not | Each probe of an etcd member carries 10 KiB of white space. The controller then uses another member, or loses its session |
| K210 | After an outage of the writer's network, no handover happened for 5 minutes | All three members were marked unusable, so none was better | Three marks count as none, and the rule of K212 moves the primary |
| K212 | A chunk stayed on two copies while its primary could not reach a member or the only spare | A replica copies only from the primary | After 3 s the primary moves to a member that reaches both, unless that one is more impaired. Balancing leaves such a chunk alone |
| K215 | A client that reached only standbys, which were cut off from the leader, learned of no failover | Only the leader gave routes | After 2 s the client lists its epochs, and a standby answers if it knows a later one |

**Wrong guess.** For K212, the successor at first had to reach only the members in sync. An independent test of that fix (model-run) made two primaries alternate, with two failed links and
a learner (`test_alternating_handovers.py`). It must now reach every node that the primary reaches.

**Rejected.** For K215, a standby that takes the leadership may reach no chunkserver, and would stall every volume for one client's sake.

**Cost.** 40 KiB/s from each controller to each etcd member.

**Still open (K215).** A standby lists no relays, so such a client hangs if it does not reach the primary either (`test_standby_relays.py`). Each of its polls also waits 2 s for the leader. No fix was tried.

**Tests.** `test_failed_links.py`, and in `PartialPartitionTest`: `EarlierOutageOfTheWriterDoesNotPreventAHandover`, `StandbysThatDoNotReachTheLeaderNameANewPrimary` and the three cases of `Primar*Move*ToTheMemberThatReaches*`.
