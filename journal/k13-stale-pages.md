# K13: stale pages on a fenced mount (partly fixed)

**Found by** the project's manual, and an independent test of the mount (model-run).

**Symptom.** `sendfile` returned overwritten bytes if 512 MiB or more were cached, or if the mount and its watchdog were both
frozen or killed.

**Cause.** Dropping pages takes time, and needs a running process.

**Fix.** The watchdog drops all pages whenever 64 MiB have been loaded.

**Open.** With both processes stopped, [nothing makes the kernel ask](filesystem-lease.md). Only refusing every mapping would
close that, which ends SQLite's WAL mode and running programs.

**Cost.** A mapping whose working set exceeds 64 MiB reads its pages again.

**Tests.** `test_large_cache_outlasts_lease`. `test_frozen_mount_serves_stale_pages` is expected to fail.
