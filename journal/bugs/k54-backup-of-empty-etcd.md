# A backup of an empty etcd replaced the only good backup

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** A scheduled `metadata backup --overwrite` ran between the loss of etcd and the restore. No backup of the cluster was left.

**Cause.** The command wrote whatever etcd had, without looking at the file.

**Fix.** The controller refuses to back up metadata without nodes, or without volumes while it refuses another cluster's nodes. That also protects
a schedule with dated file names, whose newest file would be useless. The command replaces no backup of another cluster or of a later version, and none while
the controller says that its metadata is rolled back or that a restore is incomplete.

**Option not taken.** Refusing every backup of rolled-back metadata. If no other backup exists, backing that up and restoring it is the only way out.

**Cost.** Backups to the same file fail until a restore is complete, and after a reinstallation until the old file is moved.

**Tests.** `RestoreTest.EmptyEtcdIsNotBackedUp`, `LaterVolumeRestoreTest.BackupIsDeficientUntilTheChunksAreVerified`, `test_metadata_backup.py`,
`test_backup_of_empty_etcd_replaces_good_backup`.
