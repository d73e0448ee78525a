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

**Open.** A new process whose only answering controller is foreign uses it. Its file lists that address, and trusts that cluster's authority or none; nothing
else names a cluster, and a volume's credential is refused there. Requiring a majority would end service with one controller of three.
Only a cluster ID in the client's file could close this, and none was added. `test_new_client_uses_only_answering_cluster` is expected to fail.

**Cost.** A client with an administrator's credential must connect anew after a reinstallation.

**Tests.** `ClusterIdentityTest.TieBetweenClustersWithVolumesOpensNeither`, `ClientKeepsTheClusterOfItsFirstOpen` and
`ClientKeepsTheClusterOfTheMajorityWhileOnlyAnotherAnswers`.
