# K30: one hung disk kept the healthy disks from restarting

**Found by** the project's manual, for `SIGKILL`. An independent test of disk faults (model-run) showed it, and the same after `SIGTERM`.

**How it showed.** With one of two file systems frozen, the next process could not bind the metrics port after `SIGTERM`, and could not
lock the healthy disk after `SIGKILL`.

**Cause.** The kernel cannot end a thread that is blocked on the disk. That thread keeps the process's descriptor table and its address space.

**Fix, for `SIGTERM`.** The process closes its metrics port before it gives up on the hung disk. The healthy disks had already released theirs.
`test_hung_disk_keeps_metrics_port` shows it.

**Still open, for `SIGKILL`** (`test_hung_disk_locks_healthy_disk`).

| Attempt | Result |
| --- | --- |
| A descriptor table for each disk's threads, with `unshare(CLONE_FILES)` | The healthy disk stayed locked. Its rings are mapped in the shared address space, so they are not destroyed, and they hold the lock on purpose |
| The same, without the lock in the rings | The lock was free, but the port was still in use, probably through the listener's pending request. It would also let a killed process's writes outlive its lock |

A fix needs a process for each disk, or a lock on each data file together with a listener that uses no ring.
