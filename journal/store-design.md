# Log plus checkpoint, or writing once

**Choice: the log with checkpoints in place stays.** The write-once store is commit 5dfeacf, and commit
da298dd removes it.

## Problem

Every byte is written twice, to the log and then to the image. That was the presumed cause of the p99 at
6,000 writes/s on disk (T3: 2.8 ms, target 1), of depth-1 latency at three times its floor (T5), and of
the peak rate and CPU cost (T6, T7).

All figures are from 14 reserved cores of a machine that was otherwise busy, whose other work **shared the
disk**. Counts are reliable; disk latencies vary by a factor of two or more between identical runs. Unless
stated: `cleat dev up --controllers 1 --shards 2 --log-size 128MiB` for each variant, then
`cleat bench --workload NAME --duration 1.5s --working-set 384MiB` alternately, with two clients for t6.
Disk counts are from `/sys/block/vda/stat`, for each replica's write.

## The ceiling: no second write at all

Before building anything, a throwaway build skipped the checkpoint's block writes. Its reads are wrong,
but no write-once store can do less I/O: one write for each commit, and no cleaning. One 2 s run each
(two of T3):

| Disk, 16 KiB | Both writes | Log and table only |
| --- | --- | --- |
| Depth 1: KiB written | 42.6 | 24.0 |
| Depth 1: p50; p99, ms | 0.373; 1.00 | 0.350; 1.03 |
| 6,000/s: KiB written | 37.3, 36.6 | 21.2, 21.6 |
| 6,000/s: p50, ms | 0.51, 0.57 | 0.50, 0.48 |
| 6,000/s: p99, ms | 2.9, 2.2 | 2.3, 2.7 |
| Peak: writes/s; KiB written | 12,900; 33.6 | 28,300; 17.3 |

So the presumption was wrong for latency: the second write is in the background, and T3 and T5 belong to
the first one (`disk-submission.md`). Only the peak rate can gain.

## Which write-once design

| Design | One commit | Why, or why not |
| --- | --- | --- |
| Log-structured, with cleaning | 1 write | It can reach the ceiling on an empty disk. Cleaning a segment that is 90% live writes 10 bytes for each one freed, and needs a map lookup for each block. Weighed on paper only |
| Payload and log entry in parallel, to free slots | 2 writes | No cleaning, but a bare test of the two writes had a p50 of 412 us against 358 for one. Recovery must tell a torn payload from a damaged one, durably. Not built |
| **Payload to free slots, then the log entry** | 2 writes in series | Built. A logged entry always has its payload, so recovery does not change. Light load keeps using the log, so its latency does not change either |

What was built:

- The table maps each block to a slot of the image file, with its checksum. An allocator for each image
  is rebuilt from the table and the log.
- Slots that overwrites leave form a pool. They keep their disk space, so a durable write to one changes
  no file system metadata. New space has no such slots, and goes through the log.
- An aligned payload of 8 KiB to 2 MiB goes to pooled slots if over 128 KiB wait for the disk. Its log
  entry lists slots and checksums, and the checkpoint only updates the table.
- Unaligned commit-log writes stay in the log, and wait for no read or checkpoint.

It passed the store's unit and crash tests, 3,000 property seeds, 1,000 simulator seeds (346 of which
wrote a payload once) and 7,025 fuzzer inputs. One bound of the cost test was raised for its larger table.

## Comparison

Two variants were measured in addition, and not committed. *Always* drops the 128 KiB condition. *Grouped*
writes payloads unsynced and shares one sync for each image, because the first results showed ten times
the flushes.

| Disk, three runs each | In place | Write-once | Always |
| --- | --- | --- | --- |
| t6, writes/s | 10,945, 9,468, 10,580 | 7,361, 1,895, 4,469 | 7,769, 1,162, 3,945 |
| t6, KiB; flushes for each write | 33; 0.02 | 20; 0.10 to 0.20 | 20; 0.08 to 0.17 |
| Database mix at 6,000/s (saturated), small-write p99, ms | 77, 405, 29 | 524, 952, 1,854 | 196, 2,139, 2,004 |

| Disk, three runs each, 256 MiB | In place | Grouped |
| --- | --- | --- |
| t6, writes/s | 13,764, 16,478, 15,049 | 12,424, 8,944, 9,843 |
| t6, KiB; disk requests for each write | 32; 1.2 | 18; 1.6 |
| flood, MiB/s | 310, 298, 191 | 198, 179, 145 |
| Database mix at 2,000/s, small-write p99, ms | 182, 4.6, 3.1 | 3.9, 72, 78 |

| tmpfs, three shards, 768 MiB | In place, with b4f14ba | Write-once |
| --- | --- | --- |
| t6, writes/s | 47,546, 58,132, 51,433 | 48,895, 58,798, 51,347 |
| t6, server CPU for each write, us | 184, 154, 175 | 185, 157, 180 |
| t1, p99, ms | 0.53, 0.52, 2.5 | 1.2, 0.61, 4.1 |

The bytes were nearly halved, and it was slower. The guess had been that the disk was limited by
bandwidth. But the ceiling also removed the random 16 KiB requests, and slot reuse keeps them, and moves
them from the background into the commit.

| `cleat-store-bench --data-mib 384`, disk, three runs | In place | Write-once |
| --- | --- | --- |
| Write amplification: new space; overwrites at depth 64 | 2.03; 2.03 | 2.04; 1.23 |
| Overwrites/s | 25,212, 22,317, 21,075 | 18,280, 17,321, 20,442 |
| Sequential reads after the fill, MiB/s | 970, 1,086, 1,045 | 908, 1,330, 1,318 |
| The same after random overwrites | 1,660, 1,547, 918 | 593, 538, 763 |
| Restart with a 256 MiB log, s | 0.22, 0.20, 0.17 | 0.21, 0.19, 0.16 |
| First checkpoint after it, ms | 2 | 33: it reads the whole table |
| Image size, MiB | 385 | 434 |
| tmpfs 90% full: write amplification (one run) | 2.05 | 1.55 |
| tmpfs 99% full: the same; overwrites/s (one run) | 2.05; 12,700 | 2.10; 6,050, with checkpoints stalled for space |
| Table for 1 TiB, GiB (from the format) | 2 | 4 (2.7 if packed) |
| Resident for 1 TiB, beyond the caches (from the format) | 64 KiB | 32 MiB of slot bitmaps |

## Robustness, snapshots and clones

With a block map, a table sector that is unreadable only while the allocator loads makes its slots look
free, so that two blocks come to share one. The checksums catch that, but the damage spreads. In place, a
block's address depends on no other block.

A map does not give snapshots for free either: shared slots need stored reference counts, which this
design avoids by rebuilding. In place, a snapshot can freeze the image file and start a new one above it.
That needs one more block state, "in the parent", and a parent ID in the replica's state. The table has 252
unused states, and the log has unused descriptor types. The last-modified `seq` values already give
incremental export.

## What would change the choice

A peak rate on disk far above 15,000/s for each disk, or flash wear, as the first concern. Only the
log-structured design can gain there, by up to 2.2 times, and only while the disk has much free space.

## Memory at 4 TB (T14)

Three chunkservers with four shards and default sizes on tmpfs, one volume of 400 chunks, and fio through
`cleat nbd` with random offsets over all 4,000 GiB. The largest chunkserver's peak resident memory:

| After | MiB |
| --- | --- |
| Start | 48 |
| 61,000 writes of 4 KiB | 379 |
| 123,000 more | 517 |
| 164,000 writes of 16 KiB | 601 |
| 197,000 reads, and a discard of the whole volume | 601 |

Each chunkserver then had 2.5 GiB of data and 617 MiB of table, which is 2.4 times the four table caches.
The two caches account for 512 MiB. A full 4 TB would have 8 GiB of table in the same caches, and 256 KiB
of bitmaps. **It was not stored.** Nor was a log full of tiny records measured, which has the largest index.
