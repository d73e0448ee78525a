# K256: chunkservers exit once a new disk has joined the empty etcd

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** etcd is lost, and a node on an empty directory joins the empty one. Each intact chunkserver that starts before the restore then exits with
"the data directory belongs to cluster ...". It changes nothing, and its unit restarts it.

**Cause.** `CheckNodeRequest` gives another cluster's node an error that is retried only while the metadata has no node.

**Fix.** The node also waits if the metadata has never had a volume, and the leader has a saved summary of the node's cluster. That controller has then lost its etcd.

**Rejected.** `HasNeverHadVolumes` alone: a wrong disk in a new cluster must exit. A leader that has lost its state directory too cannot be told from that of a new cluster.

**Tests.** `ClusterIdentityTest.NodeWaitsForTheRestoreAfterANewDiskHasJoinedTheEmptyEtcd`, `test_chunkserver_exits_before_restore`.
