# K1442: a child's `pfsd_mount` makes its parent's mount writable

**Found by** an independent test of the fixes (model-run). It is a regression of [K1341's fix](k1341-promotion-by-mount.md).

**Symptom.** A process had mounted a writer daemon with `PFS_RD`. After its child had mounted with `PFS_RDWR`, the parent's `pfsd_unlink` succeeded.

**Cause.** The child's new attachment shares the write flag of the inherited one, which is in shared memory.

**Fix.** The flag is shared only with an attachment that the same process has made. As in 0.3.0, files that a child has inherited stay read-only after its own mount.

**Test.** `test_read_only_mount_deletes_file_after_mount_of_child` fails without the fix.
