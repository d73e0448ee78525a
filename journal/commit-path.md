# What delays a commit on a disk

**Choice: background I/O starts in the gaps between foreground log writes.** With one shard, that lowered the commit p99 of the
database mix from 1.6 to 1.2 ms, and halved it beside a bulk writer. Nothing else that was tried gained as much without a
cost. Commit ead549a has all variants, and 03ae96c removes them.

## Method

A shared file switched the variants at run time in one cluster, so that they rotated every second: `t2` on 20 volumes of 20 chunks and
2 GiB, on an idle VM of 32 cores. A cell is the median over 4 to 11 runs of 1 s, in ms. Series A to C ran on different hosts, so
compare only within a column. A bare model of the store had a p99 of 0.56 to 0.71 ms in series A.

Two earlier attempts ranked nothing. On 8 cores, four spinning load processes were up to 4 ms late. With one process, stalls of
about 3 ms on the host set the p99 of every variant.

## The disk

Block traces show a virtual disk that serves one request at a time. A flush takes 60 µs at the median, and whatever is issued behind it
waits. A durable write is a write, a kernel worker, and a flush that follows every write issued before it.

At 2,000 writes/s, which is 6,000 replica writes/s, in one trace:

| Requests | Each second | For each replica write |
| --- | --- | --- |
| Log writes | 5,520 | 0.92 |
| Checkpoint writes of data and tables | 3,070 | 0.51 |
| Inode writes: this ext4 has no journal, so a sync also writes the modification time | 830 | 0.14 |
| Discards of old slots | 60 | 0.01 |
| Flush requests of log writes; of image syncs | 5,520; 300 | 0.97 |
| Flushes that reach the device, after merging | 3,120 | 0.52 |
| Reads | 3,340 | |

`/proc/diskstats` counts each flush request as an empty write. So the "2.5 to 2.9 write requests" of [disk-scheduler.md](disk-scheduler.md) are
about 1.6 writes and one flush request. Image syncs are 5% of the flush requests, so sharing them was not built.

## Options at 2,000 writes/s

Commit p50 / p99.

| Variant | A, first run | A, second run | B | C |
| --- | --- | --- | --- | --- |
| One shard, unchanged | 0.50 / 1.29 | 0.47 / 1.56 | 0.53 / 1.84 | 0.52 / 1.59 |
| At most 2 partial batches in flight instead of 8 | 0.50 / 1.51 | 0.50 / 1.49 | | |
| Bulk and checkpoint writes in pieces of 64 KiB | 0.49 / 1.29 | 0.50 / 1.34 | | |
| Pieces, one in flight | 0.50 / 1.16 | 0.50 / 1.52 | | |
| P: the same, and at most one each ms while a foreground write is in progress | 0.45 / 1.03 | 0.47 / 1.02 | | |
| P with two in flight | 0.46 / 1.01 | 0.48 / 1.46 | 0.50 / 1.22 | |
| P, flush by Linux AIO after a plain write | 0.49 / 1.22 | 0.49 / 1.35 | | |
| P, flush by the ring after a plain write | 0.56 / 1.31 | 0.57 / 2.15 | | |
| P, AIO flush of an unchanged file, which avoids the inode write | 0.48 / 1.15 | 0.50 / 1.43 | | |
| P without hole punching | 0.44 / 0.98 | 0.49 / 1.27 | | |
| P, and a load without bulk writes or reads | 0.44 / 1.00 | 0.45 / 1.22 | | |
| Wait for the next foreground completion | | | 0.50 / 1.41 | |
| **Wait for a gap, for up to 1 ms; then fill the window** | | | 0.49 / 1.21 | 0.48 / 1.17 |
| The same with pieces, and one sync for a bulk record | | | 0.49 / 1.23 | 0.46 / 1.21 |
| Only checkpoints wait for a gap | | | | 0.49 / 1.49 |

The committed rule differs from the measured one in one respect: once foreground writes have had no gap for 1 ms, nothing waits until the next gap.

## What each costs elsewhere

| | Unchanged | **Gap** | Pieces | P with two in flight |
| --- | --- | --- | --- | --- |
| Median of a batch of about 1 MiB in the mix | 5.3; 4.4 (B; C) | 5.5; 6.3 | 6.1 against 5.7 (A) | 10.8 (B) |
| Commit p99 at 4,000/s | 1.99 (C) | 1.97 | | |
| Commit p99 at 6,000/s | 7.4; 31; 14 (A; B; C) | 62; 9.6 (B; C) | 21 (A) | 1,183 (A): only 4,200 writes/s complete |
| 4 KiB p99 beside 512 KiB writes at depth 4; their MiB/s | 5.4, 5.6; 465, 410 (C) | 2.9, 2.6; 391, 378 | With the gap: 2.7, 2.1; 246, 286 | |
| Peak, thousands of writes/s | 13.6 (A) | | 11.1 (A) | |

P has the best p99, but a fixed depth cannot keep up with a higher rate. The gap has no such limit.

**At 6,000/s this disk is saturated**: it serves about 35,000 requests and 6,000 flushes a second. Even with background work held back, the median
commit took 0.67 ms, and the busiest volume makes 830 a second, one at a time. No variant came near 1.5 ms.

**Why 1 ms is hard at 2,000/s.** The load without bulk writes or reads has the same p99 as P, so little is left to gain from ordering.
One commit in twelve is 16 to 128 KiB, which the model does not have; their share of the tail was not isolated.

## The peak

The window allowed 3 ms of queueing while checkpoints were late, which cost the peak. It now allows 10 ms.

| Thousands of writes/s | 3 ms | 10 to 12 ms | 30 ms | A fixed depth of 64 |
| --- | --- | --- | --- | --- |
| A | 13.6 | | | 16.7 |
| B, with pieces of 164 KiB | 11.7 | 15.3 | 14.4 | |
| C | 15.8 | 16.7; with the gap 15.7 | | |

## New space, and more data than the table cache covers

| Load | Unchanged | With a gap rule and pieces |
| --- | --- | --- |
| First writes, scattered over 1 TB (B) | 0.62 / 2.42 | 0.50 / 1.64 |
| A table cache of 64 pages, so that 6,000 reads/s reach the disk instead of 3,000 (C) | 0.52 / 1.91 | 0.48 / 1.68 |
| 4 GiB instead of 2, with the default cache (C) | 0.53 / 4.23 | 0.53 / 4.29 |

The last row's reads slow down too, from a p99 of 0.5 ms to 2 to 4.5, with no more requests. Three replicas of 4 GiB probably exceed what the
host caches of this disk. I first measured the small cache on 4 GiB, and took that for the cost of table misses.

## Wrong guesses

- Traces on a busy VM showed writes that had completed and then waited 1 ms for the kernel worker on the interrupt's CPU. Issuing the flush from the shard
  avoids that worker, but is slower on an idle machine.
- I expected large writes to set the tail, since each holds the disk for over a millisecond. Their timing mattered more than their size.
- A model with one write in flight beat one with eight on busy hosts. In Cleat, a limit of one or two gained nothing at 2,000/s, and lost at 6,000/s.
