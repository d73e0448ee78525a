# K101: a thread limit went unreported, and an unremovable image prevented a start

**Found by** an independent test of disk faults (model-run).

| How it showed | Cause | Fix |
| --- | --- | --- |
| At `RLIMIT_NPROC`, two backups were "ok" and could not take over | io_uring starts workers on demand. The probe kept its own loop's worker alive, so it never needed a new one | The probe starts a thread. An operation that io_uring cancels for lack of a worker is repeated, and no longer fails the store |
| A node did not start after the rebuild of a replica whose inode was damaged | Recovery failed if it could not remove the old image | It warns and goes on. Image IDs are never reused, so the file harms nothing |

**Cost.** One short-lived thread for each periodic heartbeat. A node without threads is reported, but its disk I/O still waits until the limit is raised.

**Tests.** `test_thread_limit_blocks_failover` and `test_unremovable_image_prevents_start`.
