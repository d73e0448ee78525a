# K256: chunkservers exit once a new disk has joined the empty etcd

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** etcd is lost, and a node on an empty directory joins the empty one. Each intact chunkserver that starts before the restore then exits with
"the data directory belongs to cluster ...". It changes nothing, and its unit restarts it.

**Cause.** `CheckNodeRequest` gives another cluster's node an error that is retried only while the metadata has no node.

**Open.** No fix was tried. The condition could be `HasNeverHadVolumes`, but a wrong disk in a new cluster without volumes would then wait too, whereas
`AdminTest.DirectoryOfAnotherClusterIsRefused` requires it to exit.

**Test.** `test_chunkserver_exits_before_restore`, expected to fail.
