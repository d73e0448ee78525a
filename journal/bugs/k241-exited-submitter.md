# K241: an exited submitter's write failed, or tore a page

**Found by** a review (model-run) of the fix for [K198](k198-io-uring-short-read.md), and the torn page also by an independent test of the mount (model-run).

**Symptom.** A descriptor's first asynchronous write of 8 KiB gave `EINTR` if its thread had exited. And a main thread's `exit` during another thread's `io_submit` tore 1 page in 691 attempts.

**Cause.** A request names only its thread, so the mount refused the write if it did not know the process. If it did, it looked only for a fatal signal, which a main thread that exits does not have.

**Fix.** A process counts as killed once its main thread is exiting or in `execve`, or its stack address has changed. If the process is unknown, the mount waits until all that are exiting have ended. A killed one has then closed its
descriptor, so the write is accepted if no close has arrived. The opener must also be alive, because a direct descriptor of io_uring is never closed, and have no child younger than the open that may still have the file, and could have called `execve`.

A thread that calls `execve` takes over the main thread's ID, so a killed main thread appeared to be alive. The call cannot return before the write has its reply, if that is AIO, or before `FUSE_FLUSH` has, with `O_CLOEXEC`.
So a write also fails if its thread ID is in `execve`, and a process in that call counts as exiting.

**Cost.** A read of `/proc` for each open for writing, one more for each small asynchronous write of a process with one or two threads, and a scan of it if the thread has exited. Where a kill cannot be ruled out, the write still fails with `EINTR`; docs/filesystem.md lists the cases.

**Superseded** by the [strict mount](../filesystem-strict-mount.md). This was open in 0.2.0:
`execve` does not wait for another thread's io_uring write. Once the new program runs, that request equals one of its own: the thread ID, the lock owner and the descriptor are the same.
Refusing it would fail `program > file`, and requiring a mapped ring would fail one with `IORING_SETUP_NO_MMAP`. Likewise, a thread that has exited cannot be told from one that an inheriting child's `execve` killed.
`test_exec_hides_killed_ring_submitter` and `test_write_of_exited_thread_fails[inheriting-child]` were expected to fail in 0.2.0.

**Tests.** `test_write_of_exited_thread_fails`, `test_exec_hides_killed_submitter`, and the `-exit` and `-exec` variants of `test_killed_pwrite_tears_page`, which is probabilistic. Without the fix, 133 calls of `execve` tore 15 pages.

**Superseded** by [the strict mount](../filesystem-strict-mount.md), which has the present fix, its cost and what remains.
