# Processes followed another cluster

**Found by** independent tests of operations and of the operator's tools (model-run).

| Symptom | Cause | Fix |
| --- | --- | --- |
| A wiped etcd member formed its own cluster. Every controller moved to it, and I/O stopped | The route went to the highest Raft term | The controller uses the etcd cluster ID that most configured members last reported, and among them the leader that a majority follows |
| Chunkservers stayed with a controller on a wrong `etcd.prefix`, and their leases expired | Its refusal was not a reason to try the next controller | It is, also at start-up. Metadata that no node has joined no longer says that a volume does not exist, so clients move on too |
| A blank disk joined an empty etcd, which then reported healthy. After the restore that disk was refused for good | It had stored the interim cluster's ID | A cluster that never had a volume is unhealthy while foreign nodes connect. The restore records its ID, and admits its nodes as new disks |

**Options not taken.** Refusing blank disks while foreign nodes connect loses the race in which the blank one comes first. Letting any
empty node change its cluster would let a misconfigured controller split a new one.

**Left.** `cleat volume list` and `status` show the cluster of whichever leader they reach first.

**Cost.** A controller that starts while most etcd members are silent waits 0.5 s for them. If most members are lost and a single one
replaces them with a new cluster ID, the controllers need a restart. On a cluster without chunkservers, a command that names a volume fails only at its timeout.

**Tests.** `EtcdFailoverTest.MemberWithAClusterOfItsOwnIsNotUsed`; `ClusterIdentityTest.ControllerOfAnotherClusterIsPassedOver`,
`RunningNodesLeaveAControllerOfAnotherCluster` and `NewDiskThatJoinedAnEmptyEtcdRejoinsAfterTheRestore`.
