# A restore accepted another cluster's backup

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** `metadata restore --overwrite` with the wrong file replaced a serving cluster's metadata. Open handles were told that their volumes were deleted.

**Cause.** The backup's cluster ID was not compared with anything. It cannot simply be required to equal etcd's, as an empty etcd has a new one.

**Fix.** A backup with another ID is refused if the cluster has a verified chunk, or has volumes and a node that is up. It is also refused if chunkservers
were refused in the last 30 s and none was of the backup's cluster. The wrong file can still be restored into an empty etcd to which no node connects. That
changes no node, and the right file can then replace it.

**Cost.** Volumes that were created in an interim cluster must be deleted before the restore.

**Tests.** `TwoClustersRestoreTest`, `test_restore_accepts_backup_of_other_cluster`.
