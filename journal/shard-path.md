# The shard's request path, and more than one core

**Choice: one shard for each disk, with network threads, whose writes pass its reads when it is saturated.** Independent shards lose in the
database mix, because one chunk has a sixth of all writes. **The target of 1 ms at 24,000 writes/s is missed**: the commit p99 is 7 to 37 ms, and
the shard's thread is over 90% busy. It falls behind when the host takes a tenth of the CPU time.

## Problem

In the mix on the reference profile, one shard saturated at about 12,000 writes/s without network threads. At 24,000/s the commit p99 was 69 ms to 8 s.
Each server then logs 400 MB/s, answers 16,000 reads/s, and sends and receives about 170,000 messages a second.

Unless stated otherwise, figures are from `bench/compare.py` on an otherwise idle AMD VM of 32 cores, in alternating runs of 2 s. Such runs rank designs, and are too short to publish.
The host took up to 4% of the CPU time in the series below, and up to 9% in the last ones. A first series, in which it took 15%, was discarded.

## One shard or several

Several shards with their own logs are what `cleat dev up --disks N` already runs, so that design needed no code. Each variant has the same total
log and cache. Commit latencies in ms: the median p50, and each p99. Cores are those of three servers, spinning included.

| | 6,000/s | 12,000/s | 18,000/s | 24,000/s | Its cores | Peak of 16 KiB writes, memory profile |
| --- | --- | --- | --- | --- | --- | --- |
| **One shard, three network threads** | 0.39; 2.4, 6.7 | 0.38; 1.6, 3.8 | 0.50; 3.2, 13 | 1.0; 18, 50 | 14.0 | 47,700/s on 14.7 cores |
| The same in other clusters | 0.33; 0.84, 1.2, 1.4, 1.7, 3.1 | | | 0.9; 38, 41, 51, 60, 211, 344 | 14.2 | |
| One shard, two network threads | | | | 1.0; 32, 72, 97 | 11.2 | |
| Two shards, one network thread each | 0.37; 2.5, 3.6 | 0.42; 1.8, 16 | 0.97; 13, 21 | 1.4; 51, 69 | 17.7 | |
| Four shards, no network threads | 0.32; 0.81, 1.5 | 0.41; 2.5, 5.5 | 0.60; 7.4, 16 | 1.7; 200, 696, and later 860, 1,032, 3,372 | 12.1 | 58,700/s on 12.1 cores |

Four shards have 1.5 times the peak for each core, with a uniform load. In the mix they were 42 to 100% busy, and the busiest fell behind. Their read peak
was the same, at about 200,000/s. On a disk at 2,000/s they had a p99 of 1.3 and 1.8 ms on 9.4 cores, against 1.2 and 1.5 on 3.2.

So the default stays, and nothing was removed: `--shards` was already ignored, and shard indexes remain only to open the directories of 0.1.0.
Network threads for bulk payloads alone cannot be enough, because bulk writes are only about a quarter of the bytes that a server transfers.

## Changes

| Change | Gain | Cost |
| --- | --- | --- |
| A write starts no coroutine, and a read suspends only for the disk or its turn. Their state and ordered maps come from free lists (7b509446) | With the store's leaner appends, the thread fell from 71 to 66% at 12,000/s, and the chunkserver's code from 11 to 9%. One run each, on a busy Intel VM | |
| Polls share one timer, run eight in an iteration, and pause while all followers have every record (the same commit) | Not timed by itself. They were 1% of the thread, in one step every 10 ms | An idle chunk's followers learn its last checkpoint limits up to 200 ms later |
| Read confirmations [travel with appends](read-confirmation.md#confirmations-that-travel-with-appends) (the same commit) | A tenth fewer packets at 24,000/s | A read waits up to 250 µs longer, above 5,000 appends/s to one peer |
| A saturated shard starts reads in slices, four at a time (4cbdb900) | On the busy VM, a write at the p99 waited 1.1 ms for shards instead of 3.2. With the thread slowed 2.3 times at 8,000/s, the commit p99 was 7.4, 8.4, 9.0, 11 and 26 ms against 8.2, 16, 18, 18 and 18 | Page writes had a p99 of 34 ms against 24 there. Under floods of both reads and writes, background work has a sixth of the thread instead of a third |

Wrong guess: that coroutines and allocations in the chunkserver were the cost. Its code was a seventh of the thread's time, and most of that is the first access to
a chunk's state or to a message from another core.

The first collapse at 24,000/s was not a lack of CPU: the thread was idle for 14% of the time. The disk scheduler took the thread's queue for disk latency, and let one or two
background operations run. The busiest volume's bulk writes then backed up until the generator's queue was full. At 18,000/s on the busy VM, their median was 143 ms, and 11 ms with a fixed window of 1 MiB.

## Where the time goes

Before the last change. The thread was 93% busy at 24,000/s, each network thread about 50%, and the emulated disk's copy thread 33%.

| % of the shard's core | Work |
| --- | --- |
| 15 | Checksums and copies of stored bytes, for reads and checkpoints |
| 13 | Chunkserver and replication |
| 11 | Checkpoints, without their bytes |
| 11 | The log and the record index |
| 9 | Handing messages and copies to other threads, and 2 more for waking them |
| 7 | Encoding log blocks |
| 6 | The store's reads, without their bytes |
| 5 | mimalloc |
| 4 | Hashes of written blocks |
| 4 | The `statx` after each durable write |

An uncommitted patch logged each message of a foreground write when it was queued, parsed and handled. Means around each percentile, in µs:

| | Total | Four network legs (100 injected) | Waits for a shard | Admission and commit | Backup's log write | KiB |
| --- | --- | --- | --- | --- | --- | --- |
| 6,000/s, p50 | 321 | 226 | 9 | 7 | 79 | 10 |
| p99 | 758 | 607 | 19 | 7 | 125 | 48 |
| 24,000/s, p50 | 480 | 290 | 69 | 7 | 112 | 11 |
| p99 | 7,144 | 2,492 | 3,895 | 487 | 272 | 16 |

At 6,000/s the tail is large commits and the network legs, not the shard. A commit also waits for its predecessor, so a p99 of 0.5 ms needs a median
near the floor of 226 µs ([small-write-tail.md](small-write-tail.md)). At 24,000/s it is the shard: a page burst of the busiest volume adds half to the writes for a fifth of the time.

## Result

Commit b30dcea0, with the trace patch. Commit p99 in ms, in runs of 2 to 4 s.

| | 6,000/s | 18,000/s | 24,000/s | Peak, thousands/s | Resident MiB |
| --- | --- | --- | --- | --- | --- |
| **Default** | 0.94, 1.4, 2.8 | 4.5, 4.8, 5.5 | 6.7, 8.3, 9.4, 12, 25, 2,567; alone 15, 37 | 44, 45, 48 | 442 to 574 |
| Heap in huge pages | 0.91, 1.2, 1.2 | 3.0, 3.7, 5.0 | 6.1, 8.4, 40, 47, 688, 1,938 | 45, 45, 47 | 623 to 642 |

At 24,000/s, the default's reads had a p99 of 53 to 242 ms and its page writes 122 to 1,191, in the runs that held the rate. A write at the p99 now waits 1.1 ms for shards instead of 3.9,
and 3.0 ms in the network legs. One network thread was 90% busy beside others at 45 to 63%.

Another cluster compared the scheduling rules while the host took 9%, so that no variant held 24,000/s:

| | p99 at 18,000/s | p50; p99 at 24,000/s | Completed |
| --- | --- | --- | --- |
| Reads in order of arrival with writes | 8.0, 11, 25 | 16; 1,023, 1,351, 2,097 | 18,600/s |
| **Reads in slices** | 7.0, 8.5, 77 | 7.5; 1,049, 1,124, 2,097 | 20,000/s |
| And slices wait through 10 ms of writes instead of 1 | 6.3, 9.2, 9.5 | 2.0; 312, 327, 990 | 22,000/s |

## Not done

| Option | Evidence |
| --- | --- |
| Huge pages for the heap | The thread was 57% busy instead of 62% at 14,000/s on the busy VM. One series at 24,000/s had a p99 of 6, 14 and 22 ms, but the alternating runs above resolved no gain. The memory is never returned, and [a first touch stalls the shard](polling-cores.md) |
| The longer lead of writes over slices | The last row above. It has not been through the load sweep, nor measured on a quiet host |
| One confirmation message for several chunks | Without any confirmation (`read_on_lease_alone`), the p99 at 24,000/s was 11, 13 and 23 ms. A batch would save an estimated 4% of the thread, and needs a negotiation with 0.2.0 |
| Prefetching a payload before its checksum | 16 KiB from memory took 2.3 µs instead of 3.1 with the SSE4.2 code, and 1.7 instead of 2.0 with AVX-512. That is about 2% of the thread |
| Encoding and verifying small payloads on the network threads | About a quarter of the thread. It was [built later](shard-byte-work.md) |
