# K245: reading an exiting submitter's files in `/proc` deadlocked the mount

**Found by** an independent test of the mount (model-run).

**Symptom.** About 1 in 2,750 timed kills of a process with AIO writes of 4 KiB in flight hung the mount until `umount -f`.

**Cause.** A read of `stat` or `status` holds the process's address space. As its last user, the loop thread ran `exit_aio`, and waited for writes that only it could answer. Older kernels also
run `exit_aio` under the lock of `execve`, which `stat` and `syscall` take. Both became possible with [K198](k198-io-uring-short-read.md).

**Fix.** Worker threads read the files of any thread that may not be waiting for the mount. A worker that sleeps in its read for 1 s is abandoned, and the submitter counts as killed.
Such a worker outlived `SIGKILL` and kept `/dev/fuse` open, so each now has a descriptor table of its own.

| Rejected | Why |
| --- | --- |
| A plain timeout | A paused or starved mount would fail a live caller's write |
| Reading on the loop for synchronous calls | The request does not say which kind it is |

**Cost.** Two thread switches for each write that could start a page, which includes commits of 8 KiB. A busy machine's noise hid that: 239 to 387 µs a commit, and 366 to 474 µs before.

**Tests.** `test_blocked_proc_read_deadlocks_mount` and `test_blocked_proc_read_outlives_killed_mount` inject the wait. `test_exec_with_pending_aio_deadlocks_mount` is for older kernels, and passes without the fix on Linux 7.3.
