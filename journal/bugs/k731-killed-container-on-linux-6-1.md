# K731: on Linux 6.1, a killed container blocked every `sync`

**Found by** an independent test of the external specifications (model-run).

**Symptom.** That of [K303](k303-killed-container.md), after 2 of 24 kills, and after the first if the I/O thread had `SCHED_IDLE`. Debian's 6.12 did not show it.

**Cause.** The unmount of a `fuseblk` file system waits for `/dev/fuse` to be closed or to answer. The event loop's io_uring poll also holds that file.
That Linux 6.1 cancels the poll only after the unmount is inferred from the stacks.

**Fix.** The block device exists only to receive `syncfs`, which needs Linux 6.18. On an earlier kernel the mount now has the type `fuse`, whose unmount waits for nothing.
Write-behind still starts only once a `FUSE_SYNCFS` has arrived.

**Cost.** An earlier kernel with a backport of that feature writes through.

**Test.** `test_killed_container_blocks_sync_on_stable_kernel`.
