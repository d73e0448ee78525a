# K1206: restores beside damaged disks stop in the simulator (narrowed)

**Found by** a run of the simulator with more damage than its default seeds have (model-run):

```sh
cleat-simulator --seeds 1500 --faults restore_stale_metadata,corrupt_drive,corrupt_last_batch,wipe_drive,truncate_file,fail_beside_lagging_replica,roll_back_last_writes
```

**How it shows.** 7 of those seeds fail on `1752702a`, and 17 on `c318a2ad`. None has a loss or a wrong answer.

| Seeds | What happens | Cause |
| --- | --- | --- |
| 1273 | The chunk changes its primary without end | [K922](k922-record-damaged-after-witnessed-start.md) has the same cause, and the reason why the record cannot be dropped. A primary with a damaged record had started alone, with the writer as its witness. The restore unassigns the chunk, so that process forgets that the epoch never served |
| 368, 875, 937, 1198, 1425 | A node's own disk is refused | The disk, or a copy of its files, is from after the backup, and its identity file is damaged. See the second fix of [K1113](k1113-own-disk-refused.md) |
| 400 | A forced recovery is refused for lack of three racks | No member had created its replica of a new chunk, and the node of the third rack keeps its damaged store until that chunk is verified. Emptying that directory ends the wait. The refusal now says so, but the simulated operator does not do it |

After the fixes of K1113, the seeds 400 and 1273 still fail, and the other 1,498 pass.

**A wrong guess.** For seed 1273, the count of unserved epochs seemed to saturate across the restore's jump of the epochs. It is lost before that.
