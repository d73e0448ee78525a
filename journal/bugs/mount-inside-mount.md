# A volume could not be mounted inside a mount

**Found by** an independent test (model-run).

**Symptom.** `cleat mount` refused a directory in any FUSE file system, such as `pg_wal` in another volume.

**Cause.** The check against mounting twice on one directory tested only the type of the file system.

**Fix.** It also requires that the directory is the root of a mount.

**Test.** `test_volume_is_mounted_inside_a_mount`.
