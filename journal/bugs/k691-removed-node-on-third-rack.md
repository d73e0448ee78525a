# K691: the status's advice for a lost machine left its chunks on two replicas

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** In a cluster of three racks, the operator removed a lost node, reinstalled it and replaced its disk, each as the status said. Nothing was rebuilt, and the status named no remedy that worked.

**Cause.** The removal cannot finish without another third rack, and a node that is being removed gets no replicas.

**Fix.** The status names such a running node, and both remedies: another chunkserver, or `cleat node drain NAME --cancel`. The runbook has that step.

**Rejected.** Cancelling the removal when the node registers a new disk. After a restore, the removal is what excuses the node's earlier disk, so the chunks would wait again.

**Cost.** None.

**Test.** `test_reinstalled_node_is_never_rebuilt`.
