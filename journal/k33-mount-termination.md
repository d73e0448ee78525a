# K33: a killed or terminated mount did not exit (partly fixed)

**Found by** the project's journal, and an independent test of the mount (model-run).

**Symptom.** After `SIGKILL` beside a write to a mapped page, the mount and its callers hung. `SIGTERM` took 60 s in an outage.

**Cause.** A thread of the mount waited uninterruptibly for a locked page, and kept the descriptors open whose closing would have
failed that page's read. Three waits each had the whole timeout.

**Fix.** The watchdog drops overwritten pages, and replies when it has. The waits share one deadline.

**Open.** Whichever process waits for a page holds `/dev/fuse` open, so killing both can still need `umount -f`. `FUSE_INTERRUPT`
is still ignored.

**Cost.** A write to a file with cached pages waits for the watchdog.

**Tests.** `test_killed_mount_never_exits` and `test_mount_exceeds_termination_timeout`. `test_killed_watchdog_hangs_mount` is
expected to fail.
