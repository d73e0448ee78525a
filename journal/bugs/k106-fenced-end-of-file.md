# K106: a fenced mount reported the end of a file

**Found by** an independent test of the connectors (model-run).

**Symptom.** `sendfile`, AIO and `copy_file_range` returned 0 at the old size. An idle fenced mount exited with 0.

**Cause.** The kernel ends those calls at its own size without a request, and an idle mount never learned of its fence.

**Fix.** The mount renews its lease while any file is open. Once it has failed or ended, the watchdog raises the kernel's size of
every open file beyond the maximum, so that each read becomes a request and fails. A mount that is stopped by a signal checks for
a fence, for at most 2 s.

Ending the connection would not help, because the kernel tests the size first. Raising the sizes whenever the lease lapses would
also cover a paused or cut-off mount, but an append takes its offset from that size. That case is listed under K13.

**Cost.** About nine one-byte reads a second while a file is open, and a message to the watchdog at a file's first `open` and last
`close`.

**Tests.** `test_fenced_mount_reports_end_of_file`. `test_fenced_writer_cannot_sync` no longer requires that the write before the
sync succeeds.
