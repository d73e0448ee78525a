# K1072: with the guard, two mounts held one exclusive lock on a FIFO

**Found by** an independent test of the clients (model-run). A variant of [K15](k15-vectored-writes.md).

**Cause.** The kernel opens and locks a FIFO without a request, and the guard refused only the locks of directories.

**Fix.** It refuses both with `ENOLCK`. A socket cannot be opened, and a mount has no devices.

**Test.** `test_fifo_locks_are_refused`, on Linux 6.1 and 6.12.

**A later test.** An independent test of the clients (model-run) tried four kinds of lock on a FIFO in a guest, and all gave `ENOLCK`.
