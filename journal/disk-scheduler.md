# One scheduler for a store's background I/O

**Choice: one fair queue and one latency-driven window for all I/O but the foreground's, with paced checkpoints.**
It makes a slow disk cost latency instead of throughput, and replaces six separate queue depths. It did **not** lower
the commit p99 on the real disk, and did not cut the disk requests for each write.

## Problem

Each kind of I/O had a queue depth of its own: 8 small and 4 bulk log batches, 2 writes for each batch, 2 to 128 for
checkpoints, and 64 for copies and for hole punching. Reads had none. So a 50 ms disk could log at most 8 × 160 KiB in each
round trip, which is 1,500 pages/s, and nothing ordered one volume's backlog against another's.

## The window

| Option | Result |
| --- | --- |
| A fixed rate times the current latency | Not built. With twelve stores on one disk the rates add up to more than the disk has, and the windows diverge |
| Twice the latency of operations that start with little in flight | Fine for one store. On a model disk of 0.1 ms, 3 and 12 stores reached 39 and 52 ms: each took the others' queue for a slow disk |
| **The same, measured only in probes that are aligned on the clock, ignoring their first round trip** | Under 1.6 and 3.4 ms, at over 90% of the disk's rate (`DiskWindowTest`) |

A probe idles a slow disk for two round trips, so background work there sees up to three times the disk's latency about
once a second. The window at most doubles in a round trip, so it takes several seconds to fill a disk of 200 ms.

The log keeps its own fair queue of volumes, and is one flow of the disk's. A flow for each volume would have ended group
commit across volumes. Log writes are now bounded by bytes, within the bound that recovery already assumes.

## Measurements

A VM of 32 cores whose host shares its disk with others; ext4 without a journal. `cleat bench --workload t2 --working-set
512MiB` on 20 volumes of 20 chunks, one shard, a log of 256 MiB. Three alternating runs of only 5 s, and 3 s for the
peak (`t6`). Commit p99 in ms. *Delay* is what the window allows beyond twice the idle latency.

| First series | 2,000/s | 6,000/s | Peak, thousands/s |
| --- | --- | --- | --- |
| The previous commit | 3.2, 2.0, 1.3 | 134, 5.8, 323 | 14.0, 17.8, 16.4 |
| No delay | 3.3, 1.6, 1.4 | 36, 26, 84 | 10.8, 12.5, 11.1 |
| Delay 0.5 ms | | 537, 48, 86 | 13.4, 14.5, 14.7 |
| No delay, no pacing | | 208, 19, 1,141 | |
| No delay, no rounds | | 4,832, 48, 20 | |
| No delay, one partial foreground batch in flight | | 1,569, 587, 32 | |
| No delay, no hole punching | | 58, 17, 47 | |
| Four shards: the previous commit | | 5,369, 153, 29 | |
| Four shards: no delay | | 22, 18, 80 | |

At 6,000/s this disk was near saturation, and that column ranks nothing. The busiest volume makes 830 commits/s one at a time,
so it falls behind once the mean latency passes 1.2 ms.

| Second series | 2,000/s | 4,000/s | Peak, thousands/s |
| --- | --- | --- | --- |
| `9f2d265` | 1.5, 1.5, 1.4 | 3.8, 3.5, 6.7 | 16.9, 15.0, 17.7 |
| Delay 1 ms | 1.6, 2.1, 2.1 | 19, 5.2, 3.9 | 15.5, 13.7, 12.1 |
| Delay 1 ms, no pacing | 4.1, 9.0, 9.7 | 17, 55, 16 | |
| Delay 1 ms, three partial foreground batches | | 3.2, 21, 7.7 | |
| Delay 3 ms | | | 16.7, 14.6, 13.4 |

A short queue costs 30% of the peak, and a long one costs commits, above all without pacing. So the delay is zero while
checkpoints are paced and 3 ms while they are not, which under load means that they are late. That combination
was timed only on a machine with a load average of 35, in runs of 4 s. The differences are within its noise:

| | 2,000/s | Peak, thousands/s |
| --- | --- | --- |
| `9f2d265` | 6.7, 4.6, 3.5 | 14.4, 14.0, 16.5 |
| **As committed** | 5.0, 3.7, 1.4 | 12.9, 14.7, 18.1 |

## Disk requests

Write requests for each replica write, from `/proc/diskstats`; flushes in parentheses.

| | 2,000/s | 6,000/s |
| --- | --- | --- |
| The previous commit | 2.7 to 2.8 (0.60 to 0.72) | 2.1 to 2.4 (0.28 to 0.38) |
| Paced, with snapshots in rounds | 2.7 to 2.9 (0.61 to 0.64) | 2.1 to 2.2 (0.28 to 0.29) |
| Without hole punching | | 2.2 to 2.4 (0.30 to 0.40) |
| One partial foreground batch in flight | | 1.3 (0.27 to 0.31) |

## Wrong guesses

- I expected even pacing to lower the p99. It only matches the old queue depth of 2, which was a form of pacing already.
- I expected the two snapshots of each of 400 checkpoints to be a large part of the requests. Sharing them changed nothing measurable.
- I expected hole punching to matter to a commit log. Its writes are contiguous, so a checkpoint has few partial blocks.
- Most requests are the log's own. One batch in flight removes 40% of them, but its median was 1.5 to 2.2 ms against 1.1 to 1.3.
- Pacing from a factor of 0.5 finished checkpoints sooner, so there were more: 1,885 syncs in `CostTest`, against 1,735 from zero.

Not tried: one sync for several images, fewer table writes, and preallocation for first writes to new space.
