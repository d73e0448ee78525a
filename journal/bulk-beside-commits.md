# Bulk writes beside commits on a real disk

**Not adopted: a split bulk record gets one flush instead of one for each part, and on a fast disk its parts have 64 KiB while the background limit is low.**
In a prototype, the first gave an unlimited bulk writer 30% more bandwidth, and both together took T21's p99 from 1.5 to 1.0 ms. The database mix gained nothing certain.

The full implementation passed the store's unit tests, but failed seed 50 of the load sweep, a failover on saturated disks. Afterwards, the cluster reached 0.61 of its capacity (at least 0.7), with a
light volume's p99 at 182 ms (at most 87). With parts of 128 KiB, the p99 was 132 ms; with the whole change disabled, the seed passed. Keeping 128 KiB for durable writes and for overdue checkpoints did not help. [The cause is K24](#why-seed-50-fails), which is not fixed.
The commits "Flush a split bulk record once" and "Remove the single flush for bulk records" have the code. It must write a batch again if any other write of the log fails before its sync ends, since the kernel reports a failed write-back only once.

## Problem

[The background limit](background-limit.md) had cost T8's bulk writer 30 to 45% of its rate. T3 and T21 missed their targets, and single runs had a p99 near 100 ms.

## Method

A throwaway build of 7d598ace recorded every request, log write and disk operation in shared memory, and read its variants from there. One cluster ran them in random order,
for 0.5 s each. The machine was an idle VM with 32 AMD EPYC vCPUs and one virtual disk, with ext4 without a journal. Series A had 3 to 16 such windows for each variant, and series B 10 to 14.
A variant inherits the limit and the checkpoint backlog of the one before, so its bandwidth is approximate. In series A, checkpoints did not follow a change of the operation size.

## The long stalls also occur without Cleat

A bare model of three stores (`io_uring` calls only: logs, checkpoints and reads) ran after each series, with no cluster. The p99 of the second durable write in ms, for each run of 3 or 4 s:

| Model | 2,000/s | 6,000/s |
| --- | --- | --- |
| Commits of up to 32 KiB, batches of 512 KiB | 1.25, **5.5**, 0.66, 0.54 | **12**, 2.1 |
| The mix's sizes: up to 128 KiB and 2 MiB | 0.66, 0.62 | |
| And one commit at a time for each volume, computed afterwards | **283**, 0.70 | 6.4 |
| The same with the logs alone: no reads, batches or checkpoints | 0.77, 0.68 | 1.10 |

So this disk stalls for hundreds of milliseconds by itself. That does not prove the cause of any one run of Cleat. In series A, eleven of twelve variants at 2,000/s had a p99 of 4.6 to 21 ms, including one without log flushes.

The targets came from the first row, which understates the mix. With 0.16 to 0.3 ms for the network path, the floor of T3 on this disk is about 0.9 to 1.0 ms at 2,000/s. At 6,000/s the model itself misses the 1.5 ms.

## Where a commit's time goes

Mean µs of the commits between the 40th and 60th percentiles / between the 98th and 99.7th, before the change. The last row is from series A.

| Load | p99 | Behind the volume's previous commit | To the first log write | To the deciding one | That write | Reply |
| --- | --- | --- | --- | --- | --- | --- |
| Mix, 2,000/s | 1,458 | 7 / 277 | 59 / 125 | 40 / 78 | 356 / 896 | 59 / 93 |
| Mix, 6,000/s | 3,259 | 51 / 1,208 | 66 / 153 | 45 / 109 | 540 / 1,648 | 67 / 91 |
| T21 | 1,527 | 14 / 366 | 77 / 124 | 51 / 115 | 301 / 746 | 60 / 120 |
| Mix, 200/s | 2,463 | 8 / 94 | 174 / 968 | 92 / 186 | 314 / 714 | 78 / 428 |

The disk and the wait behind it are three quarters or more of the tail, except at 200/s, where the stages with a wake-up dominate. A log write of 8 KiB takes 121 µs without its flush, and 270 with it.
A block trace on another VM showed why: a kernel worker writes the inode if its time has changed, and then waits for the flush in progress and for its own.

## Variants

Series B. Commit p50 / p99 in µs, and in parentheses the median of the windows' p99.

| | T21 | Mix, 2,000/s | Mix, 6,000/s | T8; bulk MiB/s |
| --- | --- | --- | --- | --- |
| Before | 502 / 1,527 (1,567) | 521 / 1,458 (1,357) | 766 / 3,259 (3,060) | 552 / 1,431; 189 |
| One flush | 489 / 1,284 (1,200) | 512 / 1,338 (1,292) | 865 / 3,942 (3,914) | 532 / 1,645; 247 |
| **And operations of 64 KiB** | 469 / 1,001 (1,000) | 524 / 1,513 (1,497) | | |
| And a pause of twice each one's time | 468 / 981 (989) | 523 / 1,321 (1,275) | | |
| One flush, 32 KiB, an equal pause | 469 / 1,044 (1,044) | 520 / 1,470 (1,243) | | |
| One flush, always one operation | 484 / 1,070 (1,186) | | 723 / 2,565 (2,520) | 421 / 721; 88 |
| One flush, two partial batches in flight | | 536 / 1,581 (1,302) | 851 / 6,497 (3,402) | |
| One flush, no transfer on a kernel worker | | 505 / 1,319 (1,221) | | |
| One flush, network threads never spin | | 578 / 1,932 (1,556) | | |
| Log parts as large as the limit, each flushed | | | | 554 / 1,490; 192 |

- In series A, bulk records without any flush took T8 from 149 to 259 MiB/s, and its p99 from 1.7 to 2.8 ms.
- **The cost:** with one flush, T8's p99 and the mix at 6,000/s were 15 and 20% slower in this series. That is about the spread between similar variants.
- The pause doubled a batch's latency, and kept T21's shards spinning: 3.0 cores against 2.7 without it, and 2.5 before.
- A fixed depth of one is the best at 6,000/s, but the median batch took 126 ms instead of 13.
- Network threads that never spin saved 0.1 to 0.4 cores at 2,000/s. The three shards alone use T17's 3 cores there.

At 200/s, in series A:

| A shard spins for | p50 / p99 (median window) | Cores |
| --- | --- | --- |
| **0.6 ms** | 667 / 2,463 (1,445) | 1.0 |
| That, and while it waits for the disk | 691 / 3,037 (2,129) | 0.9 |
| 1 ms, as in 0.2.0 | 639 / 1,747 (1,326) | 1.2 |
| 100 ms | 553 / 1,801 (1,302) | 3.0 |

Each p99 there rests on seven samples, and the last variant's spin inflates the others' cores. The default stays.

## Why seed 50 fails

The change only gives that seed another execution. Seeds 50 + 180 × k have the same case: a failover beside volumes that saturate the disks. For k from 0 to 11, eight fail at 3377a1e7, and six with the change.
So seed 50 passes by chance, and any change of timing can make it fail.

A trace of the three disks and logs in the failing run showed this:

1. Before the fault, each log holds about 32 MiB, which is the size of the cache, and no record is read back.
2. While the restarted node catches up, records are retained for it. Retention postpones their checkpoint on the other two replicas, whose logs reach 80 to 100 MiB. Reading records back then takes up to half of a disk's time.
3. The busiest node falls behind, with up to 29 MiB waiting for its log. The logs stay at that level, even after the cluster is reported as healthy.
4. One second later, its log writes got 30 ms of the disk in 500 ms, and checkpoints and log reads the rest. It released three epochs, as if its disk had stalled.

The fix would be to checkpoint a retained record while it is cached, and keep it in the log afterwards. The store drops every record at or below its checkpoint, so that needs a new
state for records. It was not built.

## Wrong guesses

- The idle I/O priority for background writes would let `mq-deadline` order the three processes' requests. T21's p99 was 1.34 ms against 1.13, and batches at 6,000/s took 129 ms against 39.
- Smaller operations would help the mix as they help T21. No size did.
- Flushing through another, clean file would avoid the inode write. It was not built: no file system promises that this makes the log durable.
