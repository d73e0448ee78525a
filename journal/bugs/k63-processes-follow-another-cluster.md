# Processes followed another cluster

**Found by** independent tests of operations and of the operator's tools (model-run).

| Symptom | Cause | Fix |
| --- | --- | --- |
| A wiped etcd member formed its own cluster. Every controller moved to it, and I/O stopped | The route went to the highest Raft term | The controller uses the etcd cluster ID that most configured members last reported, and among them the leader that a majority follows |
| Chunkservers stayed with a controller on a wrong `etcd.prefix`, and their leases expired | Its refusal was not a reason to try the next controller | It is, also at start-up. Metadata that no node has joined no longer says that a volume does not exist, so clients move on too |
| A blank disk joined an empty etcd, which then reported healthy. After the restore that disk was refused for good | It had stored the interim cluster's ID | A cluster that never had a volume is unhealthy while foreign nodes connect. The restore records its ID, and admits its nodes as new disks |

**Options not taken.** Refusing blank disks while foreign nodes connect loses the race in which the blank one comes first. Letting any
empty node change its cluster would let a misconfigured controller split a new one.

**The first fix was incomplete.** An independent test (model-run) showed that the misconfigured controller still took `credentials revoke` and `status`, and
admitted a blank disk, after which it said that volumes did not exist. No controller can tell that it is the wrong one, but a caller can: it already asks
each for its revocations. Each answer now names the controller's cluster, and a caller without a cluster ID passes over one that is outranked.
A first version trusted a controller whose cluster was unknown at the last poll, and failed on a busy machine; it is now asked again first.

The etcd check was incomplete too: its test failed once, when a member was replaced between two probes. Each response's cluster ID is now checked.

**Left.** If the misconfigured controller is the only one that answers, it is used.

**Cost.** A controller that starts while most etcd members are silent waits 0.5 s for them. If most members are lost and a single one
replaces them with a new cluster ID, the controllers need a restart. On a cluster without chunkservers, a command that names a volume fails only at its timeout.

**Tests.** `EtcdFailoverTest.MemberWithAClusterOfItsOwnIsNotUsed`; `ClusterIdentityTest.ControllerOfAnotherClusterIsPassedOver`,
`RunningNodesLeaveAControllerOfAnotherCluster`, `NewDiskDoesNotJoinAControllerOfAnotherCluster` and `NewDiskThatJoinedAnEmptyEtcdRejoinsAfterTheRestore`;
`test_credential_scope.py::test_commands_pass_over_a_controller_with_a_wrong_prefix`.
