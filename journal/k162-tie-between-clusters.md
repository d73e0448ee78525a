# K162: at a tie, a writer opened another cluster's volume

**Found by** an independent test of upgrades and the operator's tools (model-run).

**Symptom.** One of a client's three controller addresses belonged to another cluster, and one of its own controllers was down. A write went to the other
cluster's volume of the same name. It needs plaintext, or one authority for both clusters.

**Cause.** `CompareClusters` refused only a cluster that was outranked.

**Fix.** Two clusters that have had volumes and have equally many answering controllers are both refused. Until the address is corrected or the third
controller returns, opens and commands time out with both IDs. If the foreign controller is the only one that answers, nothing tells a client that it is foreign.

**Test.** `ClusterIdentityTest.TieBetweenClustersWithVolumesOpensNeither`.
