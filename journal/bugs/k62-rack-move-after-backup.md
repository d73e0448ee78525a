# A restore refused a node that had changed its rack

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** The node was refused, and its chunks waited for it. Started on its earlier rack, it left chunks with two replicas on one rack, with a healthy status.

**Cause.** The restored rack and the restored chunks counted as the node's present ones. Nothing compared the racks of existing members.

**Fix.** A node may register on any rack until it is reconciled ([K55](k55-drain-after-restore.md)). Members that share a rack are a repair of the lowest urgency, the status
warns of them, and new chunks do not reuse such a copyset.

**Cost.** None measured.

**Tests.** `RackMoveRestoreTest`, `test_restore_hangs_after_rack_move`, `test_restore_leaves_two_replicas_on_one_rack`.
