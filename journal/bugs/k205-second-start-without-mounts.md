# K205: A restore created a chunk again whose nodes lacked their mounts for a second time

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** The chunk was created again, and read as zeros, as in [K204](k204-rejoined-nodes-after-restore.md).

**Cause.** The directory under the mount point was older than the backup, and so passed for the disk in use since.

**Fix.** The node's record keeps the backup's disk ID, and any other disk counts as a change.

**Tests.** `restore_node_history_test.cc` and `test_restore_with_changed_nodes.py`.
