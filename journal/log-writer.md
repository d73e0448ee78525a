# One log writer for each disk

**Choice: a shard is a disk**, with [network threads](network-threads.md) under load. Its cost is the peak on storage as fast as memory:
44,000 to 53,000 writes/s, where four separate logs reached over 100,000.

**Shards that share a writer were not adopted.** Commit d7823b8 is the prototype, and 9695fff removes it. On a disk, one shard has
a lower commit latency at every rate, on fewer cores, and the same peak. Sharing wins only the peak on storage as fast as memory.

## Problem

With four shards, a disk has four logs, each with its own writes and flushes, and four polling threads. A model of the store
had a commit p99 of 0.7 to 1.1 ms with one log, and 1.0 to 1.9 ms with four. There are two ways to have one log:

1. **A shard is a disk.** One thread owns the log and the chunks.
2. **Shards share a disk's writer.** They keep their chunks, and one group commit serves them all.

## The prototype of the second design

Each shard encodes its batches as before. They go to one queue, and all that are ready, up to 168 KiB, become one durable write to
one ring file. A larger batch is written alone. The variants differ in the writes in flight (1, 2 or 8), and in who submits them:

| Variant | Submits | Polls |
| --- | --- | --- |
| Writer thread | A fifth thread | That thread |
| Combining | The shard that appends or completes a write, for all shards | The first shard |
| Combining, all poll | The same | All shards, as a bound on what sharing can gain |

It has no recovery, and the ring overwrites its oldest blocks. A product would need a shard index in each batch, one scan that
distributes the entries, one tail with copy-forward across threads, shared space limits, and a migration. I estimate 600 to 900
lines and a new format. None of that makes a write faster, so the figures favor the design.

## Measurements

Three chunkservers on one disk, with 1 GiB of log and 128 MiB of cache each in total. `cleat-load` with one process ran the
database mix (`t2`) on 20 volumes of 20 chunks and 1 GiB. Depth 1 is `t5` on one volume, and the peak is 16 KiB writes at depth 16 on each of 20. An
uncommitted patch switched the four-shard variants at run time, and kept them from suspending their polling. Every read was verified.

An otherwise idle VM of 8 cores, whose host shares its disk. Three rotating runs, of 8 s at 2,000/s, 5 s at the other rates, 1.5 s at depth 1 and 3 s at the peak.
Latencies are in ms: the median p50, then the p99 of each run. Cores are those of three servers.

| | 200/s | Cores | 2,000/s | Cores | 6,000/s | Cores |
| --- | --- | --- | --- | --- | --- | --- |
| **One shard** | 0.54; 0.9, 3.2, 1.2 | 3.0 | 0.49; 2.4, 2.8, 2.0 | 3.0 | 1.0; 105, 42, 142 | 3.0 |
| Four logs, all poll | 0.68; 2.7, 4.5, 4.5 | 6.1 | 0.66; 9.2, 7.4, 8.3 | 5.8 | 2.2; 199, 154, 279 | 5.8 |
| Four logs, none polls | 0.94; 4.9, 1.9, 1.9 | 0.4 | 0.85; 3.3, 4.4, 3.8 | 1.8 | 3.0; 491, 801, 851 | 3.3 |
| Writer thread, 1 write | 0.88; 2.1, 2.5, 2.3 | 3.3 | 0.80; 5.1, 8.5, 4.7 | 4.0 | 4.1; 1,938, 1,619, 1,208 | 4.9 |
| Writer thread, 2 | 0.78; 2.3, 5.0, 1.9 | 3.3 | 0.77; 4.0, 6.5, 4.7 | 4.0 | 4.6; 1,787, 1,921, 1,124 | 5.0 |
| Writer thread, 8 | 0.83; 2.7, 3.2, 1.9 | 3.3 | 0.84; 4.0, 6.6, 6.8 | 4.0 | 4.5; 1,678, 1,443, 1,124 | 4.9 |
| Combining, 2 | 0.88; 2.6, 3.6, 2.5 | 3.2 | 0.77; 4.4, 7.0, 4.4 | 4.0 | 6.5; 2,131, 2,106, 178 | 4.8 |
| Combining, 8 | 0.92; 2.3, 3.0, 2.5 | 3.3 | 0.80; 5.4, 5.6, 4.0 | 4.1 | 5.1; 1,829, 2,282, 1,091 | 4.8 |
| Combining, 2, all poll | 0.83; 4.5, 3.1, 4.5 | 6.1 | 0.52; 5.7, 9.6, 6.2 | 6.0 | 2.2; 209, 430, 220 | 6.0 |

At 6,000/s the busiest volume makes 830 commits/s one at a time. It falls behind once their mean passes 1.2 ms, so that p99 is queueing.

| | Depth 1 | Peak, thousands/s | Cores at the peak | Disk writes for each replica write at 2,000/s; at 6,000/s |
| --- | --- | --- | --- | --- |
| **One shard** | 0.34; 0.8, 0.6, 0.6 | 16.8, 16.1, 15.0 | 2.9 | 2.5; 2.2 |
| Four logs, all poll | 0.38; 1.7, 2.4, 1.9 | 16.8, 14.4, 16.1 | 6.5 | 2.8; 2.4 |
| Four logs, none polls | 0.62; 1.4, 1.0, 1.2 | 16.0, 16.8, 16.1 | 3.3 | 2.8; 2.3 |
| Writer thread, 1 write | 0.52; 1.4, 1.8, 1.6 | 16.3, 15.1, 16.9 | 5.1 | 2.2; 1.3 |
| Writer thread, 2 | 0.49; 1.7, 1.5, 1.6 | 15.2, 16.3, 16.0 | 5.0 | 2.3; 1.5 |
| Combining, 2 | 0.48; 1.3, 1.5, 1.6 | 16.6, 16.2, 14.1 | 4.7 | 2.4; 1.5 |
| Combining, 2, all poll | 0.38; 1.8, 1.3, 1.5 | 14.1, 16.3, 14.6 | 6.7 | 2.4; 1.6 |

Eight cores are few for twelve shards and a client that polls on three. So the mix was repeated on 32 cores, at high priority and with
polling that never yields, in runs of 3 s. That VM had a load average of 140, so its tails are poor evidence, but one shard leads there too:

| On 32 cores | 2,000/s | Cores | 6,000/s | Cores |
| --- | --- | --- | --- | --- |
| **One shard** | 0.46; 7.7, 3.5, 2.2 | 3.0 | 0.91; 28, 22, 5.0 | 3.1 |
| Four logs, all poll | 0.63; 9.8, 8.5, 25 | 9.8 | 2.3; 212, 241, 35 | 10.7 |
| Writer thread, 2 | 0.96; 12, 9.8, 9.1 | 4.5 | 5.3; 927, 1,242, 1,384 | 6.1 |
| Combining, 2 | 1.01; 8.9, 12, 13 | 4.5 | 4.5; 1,267, 977, 457 | 5.9 |
| Combining, 2, all poll | 0.68; 9.0, 23, 13 | 10.0 | 1.0; 116, 17, 15 | 11.1 |

The emulated memory profile on the same VM, with four client processes and runs of 2 s and 0.7 s. Only the four-shard cluster was read back.

| | Peak, thousands/s | Cores | Depth 1, p50 in µs |
| --- | --- | --- | --- |
| **One shard** | 22, 33, 32 | 3.1 | 90, 75, 80 |
| Four logs, all poll | 69, 51, 47 | 9.4 | 126, 83, 141 |
| Four logs, none polls | 66, 58, 56 | 7.3 | 268, 270, 289 |
| Writer thread, 8 | 48, 45, 43 | 7.6 | 287, 307, 338 |
| Combining, 8 | 51, 55, 52 | 7.3 | 240, 228 |

## Why it loses

- **The polling thread is not the one that receives the request.** A write wakes a shard at the primary and at a backup, and each
  again when its log write completes. That adds 0.15 to 0.2 ms at depth 1 and about 0.3 ms in the mix. With all shards polling most of it is gone, and so is the saving in cores.
- **There is little to share at the fleet's rate.** At 2,000/s batches seldom wait together, and the disk writes fall by 10 to 20%.
- **Fewer writes were not fewer flushes.** At 6,000/s the writes fell by up to 45%, but every variant had about 0.3 flushes for each replica write.
  The kernel probably merges concurrent flushes already.

Wrong guess: that the number of logs was why one shard beat four. With the same polling, a shared log was ahead of four logs at 6,000/s
on 32 cores, level on 8, and still behind one shard. The rest may be the four separate checkpoint schedulers; that was not isolated.

A first series on 8 cores was discarded: `cleat dev up` turns polling off when the shards outnumber the cores, so only the single shard had polled.
