# K241: an exited submitter's write failed, or tore a page

**Found by** a review (model-run) of the fix for [K198](k198-io-uring-short-read.md), and the torn page also by an independent test of the mount (model-run).

**Symptom.** A descriptor's first asynchronous write of 8 KiB gave `EINTR` if its thread had exited. And a main thread's `exit` during another thread's `io_submit` tore 1 page in 691 attempts.

**Cause.** A request names only its thread, so the mount refused the write if it did not know the process. If it did, it looked only for a fatal signal, which a main thread that exits does not have.

**Fix.** A process counts as killed once its main thread is exiting or in `execve`, or its stack address has changed. If the process is unknown, the mount waits until all that are exiting have ended. A killed one has then closed its
descriptor, so the write is accepted if no close has arrived. The opener must also be alive, because a direct descriptor of io_uring is never closed, and have no child younger than the open, which could have called `execve`.

**Cost.** A read of `/proc` for each open for writing, and a scan of it for such a write. Where a kill cannot be ruled out, the write still fails with `EINTR`; docs/filesystem.md lists the cases.

**Open.** An `execve` goes unnoticed if the process is unknown and does not descend from the opener, or if another thread makes the call. The first case is from the code. In the second, the caller takes over the main thread's ID,
so a killed main thread appears to be alive. `test_exec_hides_killed_submitter[other-thread]` is expected to fail for that, and `test_write_of_exited_thread_fails[new-child]` for the remaining `EINTR`.

**Tests.** `test_write_of_exited_thread_fails`, `test_exec_hides_killed_submitter`, and the `-exit` and `-exec` variants of `test_killed_pwrite_tears_page`, which is probabilistic. Without the fix, 133 calls of `execve` tore 15 pages.
