# K204, K205, K206: a restore misjudged nodes that had changed since the backup

**Found by** an independent test of the operator's tools (model-run).

| Bug | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| K204 | A chunk on nodes that had rejoined after the backup was created again, and read as zeros | Their restored records said "removed", which excuses a node | A node returns to service if a summary has a later boot of it, or the token of its removal while it is in service. That covers a cancelled removal too |
| K205 | The same, on nodes that started without their mounts for a second time | The directory under the mount point was older than the backup, and so passed for the disk in use since | The record keeps the backup's disk ID, and any other disk counts as a change |
| K206 | A replacement for a lost node kept that node's chunks unavailable | After a restore, every empty directory counted as the successor of an unknown disk | New nodes that no summary has do not count, if they are on one rack. A node that joins after the restore is complete has no such mark at all |

**Wrong guess.** The first fix of K206 excused every node that no summary has, and failed `VerificationWaitsForTheDisksOfNodesThatNoRecordNames`: both new members of
a forced recovery that nobody saw had started without their disks. So new nodes on two racks still make such chunks wait, and the status says how to excuse them.

**Cost.** If only one of those two members runs, without its disk, and the survivor is removed, that recovery is now missed, as it is when both are stopped ([K8](k8-history-before-forced-recovery.md)).

**Tests.** `restore_node_history_test.cc` and `test_restore_with_changed_nodes.py`.
