# K735: deleted files stayed allocated after a promotion or beside an obsolete reader

**Found by** an independent test of the mount (model-run).

| Symptom | Cause | Fix |
| --- | --- | --- |
| A promoted mount did not free a deleted file of 6 GiB, and gave `ESTALE` for each move of one directory | Its kernel kept a name that the earlier writer had changed. It checks a name only when that is used, so the inode stayed referenced | A reader records the names that it has returned. After a promotion, a child process looks up the outdated ones |
| After `mkfs --force`, the writer freed no deleted file | A reader of the former file system kept publishing its old journal version | It withdraws its state once it finds that out |

**Rejected.** `FUSE_NOTIFY_INVAL_ENTRY`. It waits uninterruptibly for the directory's lock, whose holder may wait for the mount, so a killed mount could hang.

**Left.** The child needs the mount point, as a [reload](k721-refused-writes.md) does.

**Cost.** A reader keeps each name that its kernel has. A promotion takes one lookup for each outdated name.

**Tests.** `test_promoted_mount_keeps_deleted_file`, `test_promoted_mount_cannot_rename_moved_directory` and `test_reader_of_former_file_system_blocks_deletions`.
