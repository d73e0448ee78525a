# K93: a volume that a small log could not hold was accepted

**Found by** independent tests of limits (model-run).

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a creation or resize, no writer could open the volume | The store refused replicas beyond its limit, which the controller did not know | Nodes report the limit. Placement obeys it, and a request beyond it is refused, counting chunks that are not placed yet |
| With 390 chunks on a 1 MiB log, writes timed out | One block at the end of a chunk gave its snapshot a bitmap of 640 bytes | Snapshots omit the bitmap's zero words |

The store itself now takes twice the limit, because an assignment creates replicas before it deletes those of a deleted volume.

**Failed attempt.** At first the limit also kept a node from rebuilding its own replicas (`test_replica_limit_blocks_rebuild`).

**Rejected.** A limit by the largest snapshot, 6 KiB, would refuse a 40 TiB volume on a 64 MiB log. A snapshot still grows by a byte for each
written 2 MiB, so each MiB of log suits at most about 100 GiB of written chunks.

**Cost.** A rolling upgrade has the check only once the leader and the node are upgraded.

**Tests.** `FullDiskTest.VolumeBeyondWhatTheLogsHoldIsRefused`, `test_resize_beyond_log_capacity_disables_volume` and `test_replica_state_fills_small_log`.
