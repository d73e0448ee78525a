# K13: stale pages on a fenced mount (partly fixed)

**Found by** the project's manual, and an independent test of the mount (model-run).

**Symptom.** `sendfile` returned overwritten bytes if 512 MiB or more were cached, or if the mount and its watchdog were both
frozen or killed.

**Cause.** Dropping pages takes time, and needs a running process.

**Fix.** The watchdog drops all pages whenever 64 MiB have been loaded.

**Superseded** by the [strict mount](../filesystem-strict-mount.md). This was open in 0.2.0:
With both processes stopped, [nothing makes the kernel ask](../filesystem-lease.md): a load from a mapped page does not enter the kernel at all.
So either no page is mapped, or something outlives both processes.

| Attempt | Result |
| --- | --- |
| Refusing every read for the page cache, as a reader does | SQLite in WAL mode died with `SIGBUS` |
| A notification that the kernel sends itself: an io_uring write linked to a timeout, in a test program | It never ran after `SIGSTOP` or `SIGKILL`, with or without `SQPOLL` |

A third process would be frozen or killed with the same control group. An independent test (model-run) found that `umount -f` also leaves the pages
on Linux 7.3, where no notification has an effect after the abort.

Raising the sizes whenever the lease lapses, against the false end of file, has the [faults measured for K14](k14-reader-end-of-file.md), and
would move appends too.

[Passthrough](k14-reader-end-of-file.md) does not help mappings, whose pages would be the backing file's. It would end the false end of file, but it also takes over the
writes, and an append would start at the backing file's size.

**Cost.** A mapping whose working set exceeds 64 MiB reads its pages again. While the mount is paused, each changed page of an `-shm` file takes a thread of the watchdog:
4,371 to 6,173 threads for 16 MiB, which end after the pause. Only the lock that such a thread holds in `fuse_launder_folio` keeps a fault from mapping the page again, so a limit would leave pages in use.

**Tests.** `test_large_cache_outlasts_lease`. `test_frozen_mount_serves_stale_pages` was expected to fail in 0.2.0.

**Superseded** by [the strict mount](../filesystem-strict-mount.md), which has the present fix, its cost and what remains.
