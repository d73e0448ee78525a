# K1442: a child's `pfsd_mount` makes its parent's mount writable (open)

**Found by** an independent test of the fixes (model-run). It is a regression of [K1341's fix](k1341-promotion-by-mount.md).

**Symptom.** A process had mounted a writer daemon with `PFS_RD`. After its child had mounted with `PFS_RDWR`, the parent's `pfsd_unlink` succeeded.

**Cause.** The child's new attachment shares the write flag of the inherited one, which is in shared memory.

**Why it stays.** No fix is included. The flag could be shared only with an attachment that the same process has made.

**Test.** `test_read_only_mount_deletes_file_after_mount_of_child`, an expected failure.
