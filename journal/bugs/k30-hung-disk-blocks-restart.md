# K30: one hung disk kept the healthy disks from restarting

**Found by** the project's manual, for `SIGKILL`. An independent test of disk faults (model-run) showed it, and the same after `SIGTERM`.

**How it showed.** With one of two file systems frozen, the next process could not bind the metrics port after `SIGTERM`, and could not
lock the healthy disk after `SIGKILL`.

**Cause.** The kernel cannot end a thread that is blocked on the disk. That thread keeps the process's descriptor table and its address space.

**Fix, for `SIGTERM`.** The process closes its metrics port before it gives up on the hung disk. The healthy disks had already released theirs.
`test_hung_disk_keeps_metrics_port` shows it.

**Fix, for `SIGKILL`.** The threads of each disk have their own descriptor table, and the rings are in anonymous memory (`IORING_SETUP_NO_MMAP`), so that the address space holds
none of them. The main thread's table, with the metrics port, belongs to no disk. A ring still holds its disk's lock until its last write has ended. `test_hung_disk_locks_healthy_disk` shows it.

**Cost.** With several disks, `/proc/PID/fd` lists only the main thread's descriptors, and no thread may post to the event loop of another disk.

**Still open before Linux 6.10**, where such a ring needs a huge page or does not exist. The variant `earlier-kernel` shows it.

| Attempt | Result |
| --- | --- |
| A descriptor table for each disk's threads, with `unshare(CLONE_FILES)` | The healthy disk stayed locked. Its rings are mapped in the shared address space, so they are not destroyed, and they hold the lock on purpose |
| The same, without the lock in the rings | The lock was free, but the port was still in use, probably through the listener's pending request. It would also let a killed process's writes outlive its lock |

A process for each disk would cover those kernels, but a signal such as `SIGSTOP` or a `prlimit` would then reach only the parent.
