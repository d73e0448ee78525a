# K199: io_uring does not advance the file position

**Found by** the analysis of [K198](k198-io-uring-short-read.md).

**Symptom.** Two writes with the offset -1 both succeeded, and the file held only the second. Reads repeat in the same way, on both kinds of mount.

**Cause.** With `FOPEN_DIRECT_IO`, `fuse_direct_read_iter` and `fuse_direct_write_iter` pass an asynchronous call to `fuse_direct_IO`, which advances only a copy of `ki_pos`. io_uring
stores the unchanged value as the position. In the source of Linux 6.1 and 6.12, only calls with `O_DIRECT` take that path. Commit cc23d537e561, of the next release, removed that condition.
With `O_DIRECT`, ext4 on 7.3 also repeated three reads and overwrote three writes: io_uring stores no position for a call that completes asynchronously.

| Attempt | Result |
| --- | --- |
| `FUSE_ASYNC_DIO` on, and off | The position stayed 0 with both |
| No `FOPEN_DIRECT_IO` | [Tears pages](../filesystem-kernel-cache.md), and a reader would cache them |
| Setting the caller's position through `pidfd_getfd` | Not built: for a write that extends the file, `kiocb_done` stores the old value after the reply |
| Passthrough | A reader has it, and repeated its reads: the backing file takes the same path |
| Refusing each asynchronous call at the position, or each from an io_uring worker | Not built: it refuses explicit offsets too, such as a second write of a header |

**Fix.** The call cannot be made right, and its request equals that of a call with an explicit offset. Only the submission queue entry differs, which stays in the caller's memory until it is reused.
So if a request starts within its open file's last series of transfers, and its thread is in no synchronous read or write, the mount reads the queues through `/proc`. It answers `EINVAL` if an entry with the offset -1
matches the request's direction, length, inode and position, and none with an explicit offset matches. The first call is right, and succeeds.

An independent test (model-run) of the first version found that a pipe's old entry failed AIO writes once the file had its descriptor number. A process with an AIO context is now never refused.
The later requests of a long refused write were also applied (`test_refused_long_write_changes_nothing`).

**Cost.** Up to 64 such checks for each open file. A program that calls `lseek` between such calls, to repeat a range on purpose, gets `EINVAL` too.

**Superseded** by the [strict mount](../filesystem-strict-mount.md). This was open in 0.2.0:
docs/filesystem.md lists where the mount does not find the entry. One with a registered file names no inode, so a socket's would fail a valid call. An entry that was reused is gone, so no complete fix is possible.

**Tests.** `test_io_uring_keeps_file_position`, whose `registered` variant was expected to fail in 0.2.0, and `test_position_entry_refuses_no_other_call`. The former replaced a test of two reads that accepted no error.

**Superseded** by [the strict mount](../filesystem-strict-mount.md), which has the present fix and its cost.
