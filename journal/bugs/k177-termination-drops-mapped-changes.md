# K177: `SIGTERM` dropped changed mapped pages

**Found by** an independent test of databases on the mount (model-run).

**Symptom.** A change to a mapping of an `-shm` file was lost, and the mount exited with 0. It also exited with 0 after `umount -f` had aborted it in use.

**Cause.** The mount stopped receiving requests first, so the watchdog refused the write-back. An abort and an unmount both end the connection with `ENODEV`.

**Fix.** The mount drops all pages, which writes them, while it still serves. After an abort, which leaves the directory answering `ENOTCONN`, it exits with 1.

**Tests.** `test_termination_writes_changed_pages` and `test_forced_unmount_of_busy_mount_is_a_failure`.
