# K101: a thread limit went unreported, and an unremovable image prevented a start

**Found by** an independent test of disk faults (model-run).

| How it showed | Cause | Fix |
| --- | --- | --- |
| At `RLIMIT_NPROC`, two backups were "ok" and could not take over | io_uring starts workers on demand. The probe kept its own loop's worker alive, so it never needed a new one | The probe starts a thread. An operation that io_uring cancels for lack of a worker is repeated, and no longer fails the store |
| They still could not take over | Disk I/O was wrongly blamed: io_uring keeps its last worker. A backup's shard had never opened a connection, and started its connector thread on first use | A server starts that thread with each event loop. Without a thread, the first lookup of a name blocks the connector instead of failing |
| A node did not start after the rebuild of a replica whose inode was damaged | Recovery failed if it could not remove the old image | It warns and goes on. Image IDs are never reused, so the file harms nothing |

**Cost.** One short-lived thread for each periodic heartbeat. An idle thread for each shard that has no primary.

**Tests.** `test_thread_limit_blocks_failover` and `test_unremovable_image_prevents_start`.
