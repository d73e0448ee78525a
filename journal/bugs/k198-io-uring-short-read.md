# K198: io_uring repeated the last bytes of a file on the writer

**Found by** `test_asynchronous_read_sees_appends`, on Linux 7.3.

**Symptom.** A read of 60 bytes from a file of 10 returned 60.

**Cause.** The fix for [K118](k118-killed-aio-writer.md) turned `FUSE_ASYNC_DIO` off. `fuse_direct_IO` then returns the length without advancing `ki_pos`, and io_uring continues a short read
at the same offset.

**Fix.** The flag is on again, so the kernel completes such a read once. A killed caller's partial write is then not withdrawn, and its thread may have exited. So a write that could start a page also
fails if its thread is exiting on a signal, or has exited and its process is not known to be alive. The wait for a caller to sleep ends once it has used 2 ms of CPU time.

| Rejected | Why |
| --- | --- |
| Refusing a read that looks like a continuation | A read of 4 KiB after one of 8 KiB, on a file of 4 KiB, looks the same |
| Accepting the write of an exited thread if the file's opener is alive | A killed child with an inherited descriptor would tear a page |

**Cost.** It caused [K237](k237-last-aio-completion.md), [K238](k238-reordered-aio-writes.md), [K239](k239-empty-core-dumps.md), [K240](k240-delayed-lock-release.md) and [K241](k241-exited-submitter.md).
A killed process waits for its AIO, as on a local disk.

**Tests.** That test, and `test_killed_pwrite_tears_page`. Without the check, each of its asynchronous variants tore 15 pages within 330 kills.

**A regression of the strict mount.** An independent test (model-run) on Linux 6.12 set `O_DIRECT` with `fcntl` on a reader, and io_uring repeated bytes again. The kernel chooses its path by the caller's flags,
but a passthrough request has the backing file's, which are those of `open`. Such a file now counts as having `O_DIRECT`, so that kernel's reader refuses io_uring without the flag too.
Reading the flags from `/proc` was rejected, because a request names no descriptor. The test is `test_reader_repeats_no_bytes_after_setting_direct_flag`, in the guest.
