# K300: a returned `O_DIRECT` write was not visible to readers

**Found by** an independent test with PolarDB (model-run), whose read-only node counted 190 of 200 committed rows, and kept that answer.

**Cause.** The mount wrote behind unless the file had `O_DSYNC`. On a shared disk, a direct write that has returned is visible to every node, and such databases rely on that.

**Fix.** A write whose request has `O_DIRECT` waits as `fdatasync` does, for its data and the size that it sets. The request has the current flags, so that covers `fcntl`.
A volume has no state in which a write is visible but not durable, so nothing cheaper exists.

**Cost.** One thread's writes fell from about 9,100 to 2,000 a second ([the runs](../filesystem-strict-mount.md#cost)). The kernel holds the inode's lock during a write, which would give all of a file's writers that rate together.
With `FOPEN_PARALLEL_DIRECT_WRITES`, eight threads reach about 7,700, against 3,400 before.

**Tests.** `test_reader_sees_direct_write_at_once`. The outside check writes every other page of its mount with `O_DIRECT` and no sync.

**Copies.** The request of `copy_file_range` has no flags, so it missed an `O_DIRECT` from `fcntl` (`test_copy_ignores_direct_flag_of_fcntl`). Every copy now waits, once for each MiB. That cost is not measured.
