# Network threads

A shard's connections move to up to three network threads while they carry bulk frames, or while the shard is saturated. That raises one
shard's peak by 1.5 to 1.8 times, and at the fleet's rate they use 0.01 cores a server. **It does not reach the peak of four shards** on storage
as fast as memory: commit 9f2d265 writes more than twice as much there.

## Problem

One shard for each disk has the lowest commit latency ([log-writer.md](log-writer.md)), but only one core. At its peak the thread spent
40% of its time on sockets, encryption and checksums, and on the emulated disk 40% on copies to tmpfs.

## Design

| Option | Result |
| --- | --- |
| Every connection on a network thread, always | Not built. A commit would cross threads at each of its messages, and either wait for wake-ups or need more polling cores |
| **A connection moves by load, with its TLS state, parser and queue** | At light load the path is unchanged and the threads sleep |

The shard still handles every message, so the protocol, the store and the simulator stay single-threaded. Messages cross in one batch for
each loop iteration. A receive window of 512 KiB for each connection carries the shard's backpressure to the socket, and delivery uses
the same classes and slices as a local connection. The network thread computes a payload's block checksums while it is in that core's cache.
[docs/internals/architecture.md](../docs/internals/architecture.md#threads) has the thresholds, which were not tuned by measurement.

## Measurements

Three chunkservers on a VM of 32 cores, at high priority beside compilers and a load average over 100. Runs alternate, and last only 1.2 to 3 s.
Equal settings differ by up to 20%, so smaller differences are weak evidence, and the tails are no evidence for the targets.
The command is `cleat bench --workload t6` or `t10-peak` on four volumes of 12 chunks with a working set of 1 GiB, or `t8` on one volume.
Rates are in thousands/s, and cores are those of three servers.

Emulated memory profile. The second and third rows are the first prototype, without copy threads.

| | 16 KiB writes | Cores | µs of CPU for each | 16 KiB reads | Cores |
| --- | --- | --- | --- | --- | --- |
| 9f2d265, four shards | 104, 110, 109 | 12 | 116, 109, 110 | 384, 328, 399 | 12 |
| One shard | 18, 19, 24 | 3 | 169, 161, 123 | 94, 108, 70 | 3 |
| With network threads | 31, 33, 29 | 5.5 to 6.3 | 177, 191, 190 | 158, 184 | 9.5 |
| With the emulated disk's copy threads too | 43, 44, 46 | 10.5 to 11 | 242, 236, 242 | 175, 216 | 12.5 |

The last step is **no gain of the product**. A real device transfers by DMA, so it only makes the emulation closer to one, and its 3 to 4 cores count as the servers'.

Memory profile, through io_uring. The cores include the kernel's workers.

| | 16 KiB writes | Cores | 16 KiB reads | Cores | `t8`: 4 KiB p99, µs | 512 KiB writes/s |
| --- | --- | --- | --- | --- | --- | --- |
| One shard | 21, 21, 18 | 4.5 | 75, 79, 69 | 4.5 | 942, 971, 827 | 1,058, 1,028, 938 |
| With network threads | 31, 30, 28 | 7.7 to 8.7 | 114, 136, 130 | 10 | 1,573, 958, 983 | 1,145, 1,326, 1,360 |

So the bulk writer gains about 30%, and the small writes beside it gain nothing.

The database mix at 2,000/s on a disk, on 8 cores: the nine network threads together used 0.03 cores in each of three runs, for the mix's bulk writes.
The servers used 2.8, 3.0 and 3.0 cores without them, and 3.1, 3.0 and 2.5 with them. The commit p50 was 1.70, 0.71 and 0.59 ms without, and
0.62, 0.77 and 0.72 with; the p99 was 8.1, 5.6 and 4.8 ms, and 10, 6.5 and 49. The p99 is worse in each pair, but the disk was shared with other work, so this needs a quiet machine.

The mix at 6,000/s on the reference profile, with the final code: the commit p50 was 379, 342 and 344 µs without network threads, and 340, 365 and 299 with. The p99 was 1.4, 1.2 and 1.5 ms,
and 1.4, 1.7 and 2.8. The network threads used 0.1 to 0.2 cores in five of six runs. In one they used 1.1, probably because a shard counted as saturated, so that rate is near the threshold.
The copy threads used 0.8 cores. With all copies up to 192 KiB on the shard instead, the network threads used 1.3 to 1.4 cores in every run, and the p99 was 0.9, 13 and 8.3 ms against 5.9, 2.2 and 2.0.

### Further changes

Emulated memory profile, with network and copy threads. An uncommitted patch switched the changes at run time.

| | 16 KiB writes | `t8`: 4 KiB p50, µs | Its p99 | 512 KiB writes/s |
| --- | --- | --- | --- | --- |
| No change | 45, 41, 49, 45, 48 | 98, 133, 109 | 680, 1,614, 811 | 1,419, 1,177, 1,290 |
| **Backlog log writes are encoded on a network thread** | 48, 48, 52, 44, 53 | 90, 86, 84 | 741, 631, 520 | 1,193, 1,147, 1,583 |
| Slices run for 25 µs without a check for other work | 49, 47 | | | |
| Both | 39, 43, 42, 44, 44 | 75, 133, 95 | 803, 1,384, 819 | 1,151, 1,203, 1,361 |
| Both, with 100 µs | 36, 47 | | | |
| Both, and copy threads that poll for 500 µs instead of 50 | 44, 50 | | | |
| Both, and free lists of 2 MiB for each size instead of 48 KiB | 48, 47 | | | |

Only the encoding was kept. Copying and checksumming log blocks was 12% of the shard's time, and a 512 KiB write held up small ones while it was encoded. It gains about 7%,
and usually costs under one core. Foreground batches are never handed over. The guess that longer turns would save hand-overs was wrong, or hidden by the emulation: they empty the slice queue, so
more of its copies run on the shard. The other rows are within the noise.

In an earlier run, 9f2d265 had a `t8` p99 of 420 µs beside 2,807 bulk writes/s, and completed an open-loop 40,000/s, where one shard with these threads completed 33,600/s.

## What limits the peak now

The shard takes about 20 µs for each replica write, and its profile is flat:

| Share of the shard's busy time | Work |
| --- | --- |
| 25% | Handling messages: sequencing, the record index, replication and replies |
| 11% | The emulated disk's remaining inline copies |
| 9% | Preparing checkpoint writes |
| 7% | Forming log batches |
| 5% | Installing checkpoints |
| 5% | Waking other threads |

No function of the product has over 2.1%. The largest are the first to touch a record or a message, which suggests cache misses: one thread now has the
records of four, and each message comes from another core. That was not confirmed with counters. For reads, checksums are 13% of the shard's time and could move too.

So more network threads would not help. A local disk saturates at about 16,000 writes/s, before the shard does. A device that takes over 50,000 replica writes/s needs more than one shard.

## Small frames leave the shard earlier

The plan was to keep foreground connections on the shard, and to offload only bulk frames. It lost. The mix on the reference profile, on an idle VM of 32 cores (AMD),
before the shard's own path was shortened, with the thresholds set at run time. Commit p50 / p99 in ms. In the third round the host was busy:

| Small frames are offloaded | 6,000/s, three runs of 5 s | Servers' cores | 12,000/s, one run |
| --- | --- | --- | --- |
| Never | 0.48 / 2.11; 0.43 / 2.05; 0.55 / 2.56 | 6.4 to 7.2 | 1.17 / 60 |
| From 85% utilization | 0.35 / 1.12; 0.34 / 1.20; 0.37 / 1.23 | 7.0 to 9.1 | 0.35 / 1.02 |
| From 20%, with every copy on a thread | 0.36 / 0.97; 0.33 / 0.91; 0.44 / 3.44 | 9.1 to 10.6 | 0.35 / 0.98 |

No variant held 24,000/s. The cores may include threads that [K371](bugs/k371-stale-task-work-flag.md) kept spinning.

Between spinning threads, the hand-offs cost less than the queue of one busy thread. Since 60e05841 the threshold is 60% while the shard polls and at least eight connections carry
payloads. It stays at 85% otherwise, where each hand-off is a wake-up, or a closed loop has no queue. That commit also has these changes, which were not timed separately:

- Foreground connections take threads from the first on, and bulk connections and the encoding of bulk records from the last. They used to share the first.
- A post takes no lock, and a batch comes from the thread's free list.
- A batch leaves the shard before the log write is encoded, and a network thread after each read of a socket.
