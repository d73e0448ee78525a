# K160: a killed `pwrite` tore a page

**Found by** an independent test of databases on the mount (model-run).

**Symptom.** After 15 of 8,093 kills during a major page fault, a page of 8 KiB was half new.

**Cause.** The signal ends the pinning of the buffer, and the kernel queues the pinned part before it withdraws it. The fix for
[K118](k118-killed-aio-writer.md) wrongly relied on the mount not reading it in between.

**Fix.** A request that could start a page is [compared with its system call](k15-vectored-writes.md). Unless that shows it to be complete, it fails if
`SIGKILL` is pending for the thread. That test needs no ptrace access, but the caller must be in the mount's PID namespace or an inner one. 33,234 kills
then tore no page.

**Cost.** As for K15, and a second read of `/proc` for other calls than `write` and `pwrite`.

**Test.** `test_killed_pwrite_tears_page`, which is probabilistic.
