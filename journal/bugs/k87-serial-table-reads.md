# K87: Serial table reads blocked checkpoints

**Found by** an independent test on slow disks (model-run).

**Symptom.** On disks of 5 to 20 ms, a chunk with data in every 2 MiB took no write for 50 s after a crash. After a backup's restart it failed over without end.

**Cause.** The table has 5,120 pages, and two paths read them one at a time: the recount of blocks in the first checkpoint after a crash, and the scan of a
copy or a digest, 512 pages in a step. A checkpoint waits twice for the steps in progress. The scattered blocks of a step were read four at a time.

**Fix.** `Image::LoadPages` reads up to 32 neighboring pages with one operation. The recount runs those within the disk's window, and a scan reads 1, 8, 64 and then 128
pages ahead. Up to 32 short reads run at once. An export starts no read after 500 ms, and returns what it has; the receiver then asks for shorter ranges.

| A checkpoint on a simulated 20 ms disk | Before | Limit of the test |
| --- | --- | --- |
| After a crash | 102.6 s | 2 s |
| Beside a scan of unchanged pages | 10.3 s | 1 s |
| Beside a digest | 6.5 s | 1 s |
| Beside an export, at 100 operations a second | 10.5 s | 1.5 s |

**Cost.** A step may read up to 127 table pages that it does not use. The recount still reads up to 20 MiB within the checkpoint. Moving it to the background would need
its position in the snapshot.

**Tests.** `SlowDiskTest`, `test_block_recount_after_crash_stalls_writes`, `test_copy_scan_causes_endless_failovers`.
