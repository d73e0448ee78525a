# K204: A restore created a chunk again whose nodes had rejoined

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** A chunk on nodes that had rejoined after the backup was created again, and read as zeros.

**Cause.** Their restored records said "removed", which excuses a node.

**Fix.** A node returns to service if a summary has a later boot of it, or the token of its removal while it is in service. That covers a cancelled removal too.

**Tests.** `restore_node_history_test.cc` and `test_restore_with_changed_nodes.py`.
