# K1460: a forked process's own file stays read-only after its `pfsd_mount`

**Found by** an independent test of [K1442's fix](k1442-mount-of-child.md) (model-run). Release 0.3.0 does the same.

**How it shows.** A process mounts with `PFS_RD` and forks. The child opens a file with `O_RDWR`, and mounts with `PFS_RDWR`. `pfsd_mkdir` succeeds, and `pfsd_pwrite` gives `EROFS`.

**Cause.** The child's file uses the inherited `Attachment`, whose flag is in memory that it shares with the parent. K1341's first fix set that flag, which made the parent writable too (K1442).

**Why it is open.** No further fix was attempted. It needs a flag for each process, beside the shared one that `pfsd_remount` sets. K1442 let a read-only mount delete files, which is worse than a refusal.

**Test.** `test_own_file_of_child_stays_read_only_after_its_mount` is expected to fail.
