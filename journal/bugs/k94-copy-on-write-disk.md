# K94: a full copy-on-write disk, or a file size limit, failed the store

**Found by** an independent test of disk faults (model-run).

**How it showed.** The disks stayed out of service after the space was freed or the limit lifted.

**Cause.** The log is preallocated, so any error of its writes counted as a failed disk. But btrfs, and XFS after a reflinked copy, allocate for an
overwrite. `EFBIG` was an I/O error too.

**Fix.** `EFBIG` is a lack of space, and a log write that lacks space is repeated. That alone would not keep reads going: the controller moves the primary
away from the first disk that it sees full, and a new epoch must write to two logs. So on these file systems the log has a reserve of 16 MiB in an
unnamed file, which no copy shares and no crash leaves behind.

**Failed attempt.** With the reserve in one extent, truncating it helped on XFS and not on btrfs. It now has 16 extents with holes between them.

**Rejected.** The `NOCOW` attribute can be set only on an empty file, and a copy of the directory loses it.

**Cost.** 16 MiB of each btrfs or XFS disk. Another program can take what the reserve frees, and the chunk then waits for space.

**Tests.** `test_full_copy_on_write_disk_fails` and `test_file_size_limit_fails_disk`.
