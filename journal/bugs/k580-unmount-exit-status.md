# K580: a clean unmount gives exit status 1

**Found by** `test_detached_reader_sees_truncation`, which failed in 2 of 279 runs on a busy machine.

**Cause.** The last `close` on a detached mount queues a `FUSE_RELEASE`, and then ends the connection. If that happens while the mount is taking the request, its read of `/dev/fuse` fails with
`ECONNABORTED` instead of `ENODEV`. libfuse reports only the latter as an unmount.

**Fix.** Both count as an unmount. A writer still reports `umount -f`, because it asks the mount point. No test can force the overlap, which lies inside one system call.
