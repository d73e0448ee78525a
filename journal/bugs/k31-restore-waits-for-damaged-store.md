# After a restore, a damaged node and its chunks waited for each other

**Found by** the project's simulator, whose operator then removed the node. An independent test of the operator's tools (model-run) showed it on real processes.

**Symptom.** The node could not register before its chunks were verified, and they waited for its report. Separately, a chunkserver that started on an empty etcd exited.

**Cause.** A damaged store counted neither as a report nor as lost. The empty etcd counted as another cluster.

**Fix.** The node's registration now has its records ([K56](k56-damaged-node-erased-after-restore.md)), and is its report. Its replicas count as destroyed, like those of
an empty disk, also in the first recovery. A controller without any node answers another cluster's node with an error that is retried.

**Cost.** A node whose controllers lead a wrong, empty cluster waits and logs the cause, where it used to exit.

**Tests.** `RestoreTest.MemberWithADamagedStoreDoesNotBlockVerification` and `NodeThatStartsOnAnEmptyEtcdWaitsForTheRestore`, `test_restore_waits_for_damaged_store`.
The simulator's operator no longer removes the node.
