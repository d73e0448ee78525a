# K162: at a tie, a writer opened another cluster's volume

**Found by** an independent test of upgrades and the operator's tools (model-run).

**Symptom.** One of a client's three controller addresses belonged to another cluster, and one of its own controllers was down. A write went to the other
cluster's volume of the same name. It needs plaintext, or one authority for both clusters.

**Cause.** `CompareClusters` refused only a cluster that was outranked.

**Fix.** Two clusters that have had volumes and have equally many answering controllers are both refused. Until the address is corrected or the third
controller returns, opens and commands time out with both IDs.

**The rest.** An open handle names its cluster in each request, but each later open of the same client, and each retry of a command, chose anew from the last
poll. A client now pins the cluster of its first open, and every caller pins one that most configured controllers have named. An open carries the pinned ID,
so that a controller which has replaced another since the last poll refuses it. `metadata restore` does not pin, since it can change the ID.

## The remainder: the only controller that answers is foreign

A new process used such a controller, since nothing in its file named a cluster.

| Option | Result |
| --- | --- |
| An optional `cluster_id` key | Ends the bug only for those who add the key, so the default stays wrong |
| A required key | Right, but every existing client stops at its upgrade, and `credentials create` runs before the cluster has an ID |
| The ID in the certificate | Plaintext clusters have none, and the first bundle has the same problem |
| The key, and without it a majority of the listed controllers (chosen) | Right by default. Only a file without the key, while most controllers are down, is refused, and the error gives the line to add |

`dev up` and `credentials issue` write the key. `ClusterSelector` has the rule for clients, commands and new disks, and replaces the ranking of clusters.

**Wrong guess.** At first `status` and `metadata restore` needed a majority too. Three reproductions restore through the one controller that survived, as
an operator would. Both commands now accept a cluster that is the only one served. The status is then unhealthy and says why, and the leader refuses a
backup of another cluster if its own has data. A pin on an empty cluster follows the restore that replaces it.

That check was too weak: an independent test (model-run) replaced a running cluster whose last volume had been deleted. The leader now also refuses while
a chunkserver is up, if its cluster has ever had a volume. One that never had any looks like an empty etcd that new disks have joined. It is protected if it runs on
three racks and no chunkserver of the backup's cluster connects (`TwoClustersRestoreTest`).

The changed timing also showed a race: a damaged store was erased on reports from before another member's death.

**Cost.** No further message: the ID arrives with the revocation list. A new disk joins only while a majority of its controllers answers. After a
reinstallation, each client needs the new ID. After a loss of etcd, commands other than those two fail until the restore.

**Tests.** `ClusterIdentityTest.NewPinnedClientRefusesTheOnlyAnsweringCluster`, `NewUnpinnedClientRefusesTheClusterOfAMinority`,
`TieBetweenClustersWithVolumesOpensNeither`, and `test_new_client_uses_only_answering_cluster` on real processes.
