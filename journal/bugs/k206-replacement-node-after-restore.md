# K206: After a restore, a replacement node kept a lost node's chunks unavailable

**Found by** an independent test of the operator's tools (model-run).

**Cause.** After a restore, every empty directory counted as the successor of an unknown disk.

**Fix.** New nodes that no summary has do not count, if they are on one rack. A node that joins after the restore is complete has no such mark at all.

**Wrong guess.** The first fix excused every node that no summary has, and failed `VerificationWaitsForTheDisksOfNodesThatNoRecordNames`: both new members of
a forced recovery that nobody saw had started without their disks. So new nodes on two racks still make such chunks wait, and the status says how to excuse them.

**Cost.** If only one of those two members runs, without its disk, and the survivor is removed, that recovery is now missed, as it is when both are stopped ([K8](k8-history-before-forced-recovery.md)).

**Tests.** `restore_node_history_test.cc` and `test_restore_with_changed_nodes.py`.
