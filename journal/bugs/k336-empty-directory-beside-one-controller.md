# K336: a node on a new disk did not join beside one of three controllers

**Found by** an independent test of `cleat node replace-disk` (model-run).

**How it showed.** The node waited even after the command, and the status said to start it.

**Cause.** An empty directory names no cluster, so the node waits until most controllers name the same one. It sent the leader nothing meanwhile.

**Fix.** After one second, such a node asks the leader of a cluster with volumes whether an operator has allowed it a new disk. That permission names both the node and the cluster, so it replaces the majority.
Without it, the leader notes the question, and the status gives the three remedies.

**Not changed.** A node that the cluster does not know still waits for a majority, since nothing else shows that its configuration leads to the right cluster. Its log says so.
One answering controller of the right cluster equals one with a wrong address or `etcd.prefix` that leads another cluster with volumes. A disk that joined that one would take its replicas, and be refused by its own cluster.

**Cost.** One more method. A leader of 0.3.0 does not know it, and the node then waits as before.

**Test.** `ReplaceDiskTest.NodeJoinsBesideOneOfThreeControllers`. `NewNodeJoinsBesideOneOfThreeControllers` is the expected failure of the rest.
