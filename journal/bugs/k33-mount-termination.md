# K33: a killed or terminated mount did not exit (partly fixed)

**Found by** the project's journal, and an independent test of the mount (model-run).

**Symptom.** After `SIGKILL` beside a write to a mapped page, the mount and its callers hung. `SIGTERM` took 60 s in an outage.

**Cause.** A thread of the mount waited uninterruptibly for a locked page, and kept the descriptors open whose closing would have
failed that page's read. Three waits each had the whole timeout.

**Fix.** The watchdog drops overwritten pages, and replies when it has. The waits share one deadline.

The watchdog drops only the ranges that were loaded, so a new fault on a paused mount blocks none of its threads, where it blocked 42.

A waiting call now ends if its caller is killed. `FUSE_INTERRUPT` does not say whether a signal is fatal, and comes only for the first, while
PostgreSQL takes `EINTR` from `fsync` for a failure. So after one, the mount looks for `SIGKILL` in `/proc` every 100 ms. A call that has changed a size or
a name [still waits](k197-killed-submitter.md) for its sync.

**Superseded** by the [strict mount](../filesystem-strict-mount.md). This was open in 0.2.0:
The watchdog still waits for a locked page of an `-shm` file, whose pages the mount does not all know, and for one that was evicted and is
loaded again. In Linux 6.1 and 6.12 that wait cannot be killed and holds `/dev/fuse` open, so killing both processes can still need `umount -f`. On the
7.3 kernel of the last tests, the wait was killable, and the hang did not show even without the fix.
A descriptor table of its own, as for [K245](k245-blocked-proc-read.md), cannot help: the thread waits inside its `write` to `/dev/fuse`, which holds that file.

**Cost.** A write to a file with cached pages waits for the watchdog. Each waiting request has a timer.

**Tests.** `test_killed_mount_never_exits`, `test_mount_exceeds_termination_timeout`, `test_only_a_fatal_signal_ends_a_waiting_call` and
`test_killed_watchdog_hangs_mount`, whose `db-shm` variant may fail.

**Superseded** by [the strict mount](../filesystem-strict-mount.md), which has the present fix, its cost and what remains.
