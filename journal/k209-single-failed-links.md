# K209, K210, K212, K215: single failed links stopped failovers and repairs

**Found by** an independent test of recorded histories (model-run).

| Bug | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| K209 | No failover completed while the leader's path to etcd dropped large packets | Probes and keepalives are small, and a batch of grants is not | Each probe of an etcd member carries 10 KiB of white space. The controller then uses another member, or loses its session |
| K210 | After an outage of the writer's network, no handover happened for 5 minutes | All three members were marked unusable, so none was better | Three marks count as none, and the rule of K212 moves the primary |
| K212 | A chunk stayed on two copies while its primary could not reach a member or the only spare | A replica copies only from the primary | After 3 s the primary moves to a member that reaches both, unless that one is more impaired. Balancing leaves such a chunk alone |

**Cost.** 40 KiB/s from each controller to each etcd member.

**Still open (K215).** A client that reaches only standbys which are cut off from the leader learns of no failover.

**Tests.** `test_failed_links.py`, and in `PartialPartitionTest`: `EarlierOutageOfTheWriterDoesNotPreventAHandover` and the three cases of `Primar*Move*ToTheMemberThatReaches*`.
