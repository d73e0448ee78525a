# K1206: restores beside damaged disks stop in the simulator (open)

**Found by** a run of the simulator with more damage than its default seeds have (model-run):

```sh
cleat-simulator --seeds 1500 --faults restore_stale_metadata,corrupt_drive,corrupt_last_batch,wipe_drive,truncate_file,fail_beside_lagging_replica,roll_back_last_writes
```

**How it shows.** 7 of those seeds fail on `1752702a`, and 17 on `c318a2ad`. None has a loss or a wrong answer.

| Seeds | What happens |
| --- | --- |
| 1273 | A member's block is damaged just before the restore. The other two release each epoch at once, and the damaged one after a second, with "the image is damaged". That repeats until the timeout |
| 400 | A restored chunk has fewer than two known replicas, and its forced recovery is refused for lack of three racks. The simulated operator may be at fault |
| 368, 875, 937, 1198, 1425 | A node's own disk is refused. That may be K1113 |

**Not traced or attempted.** A lead for seed 1273: the first merge after a restore needs every reply, so it cannot leave the damaged member out, as in [K922](k922-record-damaged-after-witnessed-start.md).
