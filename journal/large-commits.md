# Why the commit p99 stays above 1 ms at 24,000 writes/s

**T20 and T2 are missed, and no scheduling can meet them on this CPU.** A commit of 113 KiB takes 0.73 ms without waiting for another commit, and the commits behind it wait for it.
With that time and no other queue, a model has a p99 of 1.1 ms.

**Choice: a network thread sends urgent frames at once, and its other foreground frames in slices** (7d86d6a5). That lowered the p99 by 5 to 9%, to between 1.30 and 1.52 ms.
The base had 1.28 to 1.60 ms on these hosts when they were quiet, and [1.14 on an earlier one](figures-of-0.3.0.md).

## Method

The load is `bench/compare.py build --rates N`, on the reference profile, with the patch c1a4de6a, which 7889200a removed. The patch put timestamps into each frame and selected
the variants at run time, so none of the losing options has a commit. All processes changed their variant every 500 ms, and the first 100 ms of each turn were not counted.
The order changed in each round, except in the first series.

Each series had a new, otherwise idle VM of 32 AMD EPYC vCPUs. The second and third of the four were checked, and were Zen 3. In the first two, the base had a p99 of 1.9 ms in its
best run and seconds in its worst. The host kept the vCPUs waiting in both. They serve only for profiles and for the times of single stages.

## Where the time goes

Means in µs at 24,000/s, in one quiet run of 10 s that had all the options below except the one without `statx`. The network rows exclude the 25 µs that each leg has injected.

| | Median commit | A typical one over 100 kB | At the p99 |
| --- | --- | --- | --- |
| KiB | 7 | 113 | 65 |
| Behind the volume's previous commit | 26 | 119 | 566 |
| Generator and client library | 22 | 48 | 84 |
| Client to primary | 44 | 155 | 140 |
| Primary to backup | 35 | 128 | 91 |
| Backup's log write, of which 50 and 0.5 for each KiB are injected | 89 | 193 | 152 |
| Status and response | 62 | 67 | 94 |
| Waiting for shards, and the primary's work | 27 | 26 | 58 |
| Total, with 100 injected in the legs | 414 | 845 | 1,294 |

So a commit takes about 366 µs and 3.2 µs for each KiB. Two transfers are 1.9 of those 3.2: each encrypts, copies twice, decrypts and checksums the whole payload before the next stage starts.
AES-GCM is the largest part of a network thread's work, 0.41 cores of a server for about 0.9 GB/s. intel-ipsec-mb 1.3 uses VAES only with AVX-512, which Zen 3 lacks.

Wrong guess: that the tail was still queues on the shard, as [before](urgent-messages.md). They are under 5% of a commit at the p99, while the host is quiet.

## The limit

A model of the commit stream alone has its sizes, 20 volumes with its skew, one commit at a time on each, and groups of up to 128 KiB. Nothing else queues. It simulates 40 s.

| Time of one commit, µs | p99 at 6,000/s | At 24,000/s |
| --- | --- | --- |
| 150 + 0.5 for each KiB: only what is injected | 283 | 308 |
| 226 + 0.5: [the roofline](roofline.md), with loopback TCP, if bytes cost nothing | 435 | 462 |
| 226 + 3.2 | 619 | 780 |
| 366 + 1.85: half of the software's time for each byte | 752 | 911 |
| **366 + 3.2: as measured** | **845** | **1,109** |

The measured p99 is about 0.2 ms above the last row. So T20 needs half of the time for each byte *and* half of the queueing removed. T2 needs nearly the roofline.

## Urgent frames first

A network thread sent every due frame of every connection before it looked at its sockets again, and most of those bytes are the responses to reads. Now a connection sends at once only while
its queue has an urgent message or the response to a write. Otherwise it sends 63 KiB in a slice. The frames of one connection keep their order.

Three rotating runs of 48 s at 24,000/s, so 12 s of each variant in each. The other two rows switch off earlier changes, which [had](urgent-messages.md) only [short runs](shard-byte-work.md). Times are in ms.

| | Commit p50 | p99 | Shards busy, % | Page writes' p99 | Reads' p99 |
| --- | --- | --- | --- | --- | --- |
| Base | 0.48, 0.44, 0.45 | 1.60, 1.36, 1.43 | 77, 73, 73 | 125, 78, 193 | 73, 39, 170 |
| **Urgent frames first** | 0.45, 0.43, 0.44 | 1.52, 1.30, 1.30 | 76, 72, 74 | 83, 211, 86 | 38, 70, 50 |
| Base, and the shard handles all messages on arrival (without 7128d55d) | 0.49, 0.46, 0.45 | 1.72, 1.48, 1.40 | 72, 71, 71 | 77, 93, 28 | 17, 101, 1.9 |
| Base, with encoding and checksums on the shard (without 3d2d2050) | 0.50, 0.46, 0.46 | 1.65, 1.51, 1.40 | 89, 86, 85 | 422, 270, 151 | 301, 288, 248 |

- The new rule was ahead in each run, and in a fourth: 1.26 against 1.34, both with three network threads throughout. The committed code differs from the patch in one respect: it also sends at once what the socket had refused.
- In one rotating run of 6 s each on the memory profile, its turns completed 5% more at the peak of reads, and 7% less at the peak of writes. The median latency of those closed loops changed by −6 and +1%, so a small loss of writes is not excluded.
- 7128d55d gained 7 and 8% in two runs, and nothing in the third. It costs up to five points of the shard's time, and reads had a longer tail with it in two runs. It stays, for its gain on a saturated shard and because the new rule uses its flag.
- 3d2d2050 has no clear gain for commits at this load. It stays, because it takes 12 points off the shard, and reads had a shorter tail in each run.
- The tails of pages and reads are backlogs, which outlast a turn. They show only large differences, and that **their p99 is up to 0.2 s at this load**.

## What lost

Unless a rate is given, the figures are from one rotating run at 18,000/s with 8 s for each variant. The shards were 61% busy without the option.

| Option | Result |
| --- | --- |
| Foreground connections always use all three network threads | p99 of 1.34 against 1.28 ms at 24,000/s. The balancer already uses 2.8 to 3. An apparent gain of 27% in the first series was the backlog that the preceding variant had left to the base |
| Only one network thread for them; two | p99 of 6.7 and 2.2 ms against 1.8 with three, at 24,000/s in that series |
| Urgent frames first in the client too, and log writes without a commit start in a slice | 1.26 and 1.26 ms at 24,000/s, with 6% fewer foreground log writes |
| The shard hands over an append before it handles the next message | 62% busy, and the same median |
| Spinning with `pause`, and a `sched_yield` only every 8 µs | 62% busy, and the same median |
| Prefetching the next block of the free lists and of mimalloc | 63% busy |
| Prefetching a payload before its checksum and its encoding | 61% busy |
| Prefetching for AES-GCM; a large frame starts with parts of 17 and 32 KiB | The two transfers of a large commit took 374 and 371 µs against 365, at 24,000/s in the second series |
| Bulk slices of 32 KiB; a thread of its own for bulk encoding; a fourth network thread | Not resolved: that run fell behind in every variant. None shortened a large commit's transfers by more than 3% |
| No `statx` after a durable write | 57% busy. It is an upper bound and no option: the call finds [deleted and truncated logs](disk-faults.md) before an acknowledgment |
| Three threads, urgent frames first, and the five rows from the client to the checksum, together | 1.22 ms at 24,000/s, against 1.26 with urgent frames first alone |

Not built:

- Splitting a large commit into several requests would pipeline all stages, but a write within a chunk is atomic.
- Splitting its log write would mostly gain from the emulation, whose operations do not share any bandwidth.
- Forwarding a payload while it arrives would save one transfer, about 0.9 µs for each KiB. The record then needs its `seq` before it is complete and verified. By the model, that alone does not reach 1 ms.

## The shard's time

In a profile at 24,000/s in the second series, one shard was about 90% busy. Allocation was 12% of that, the `statx` with its bookkeeping 6.6, clock reads 3.8 and checksums 2.7.
No other function had over 1.6%. A slower host therefore saturates it, and the p99 becomes seconds.

## The missed targets

The peaks are from the runs of 6 s above, on four volumes of 12 chunks.

| Target | Measured | Roofline | Cause | Designs tried |
| --- | --- | --- | --- | --- |
| T20: 1 ms on 4 cores a server | 1.30 to 1.52 ms on 5.0 | 0.46 ms, so 3 times | Large commits. Five threads spin: the shard, three for the network and the emulated disk's. Their work is about 3 cores | Above, [shard-path](shard-path.md), [urgent-messages](urgent-messages.md), [shard-byte-work](shard-byte-work.md) |
| T2: 0.5 ms | [0.77 ms](figures-of-0.3.0.md); 0.95 in 8 s of the first series | 0.44 ms, so 1.8 times or more | One commit in 100 has at least 114 KiB | The same, and [direct-acknowledgment](direct-acknowledgment.md) |
| T6, memory: 120,000/s | 53,500/s | 280,000/s for 15 cores at 53 µs, so 5 times | One shard handles every replica write, and was 83% busy | [Four shards](network-threads.md) reached 109,000/s, but [lose in the mix](shard-path.md) |
| T7: 100 µs at the peak | 275 µs, with spinning | [53 µs](roofline.md), so 5 times | Threads that spin while they wait for the shard, and cache misses at each hand-off. The profile is flat | [network-threads](network-threads.md), [polling-cores](polling-cores.md), the prefetches above |
| T10: 350,000 reads/s | 210,000/s | Not computed. Four shards reached 384,000 | The shards were only 62% busy, and the limit was not traced | [network-threads](network-threads.md), [read-confirmation](read-confirmation.md) |
| T14: 512 MiB | 470 to 680 MiB at 24,000/s, without the trace's buffer. 4 TB was never stored | [184 to 280 MiB](shard-byte-work.md#resident-memory) are in use at 14,000/s | Free pages in the heaps of five threads | Shorter delays before pages are returned cost page faults. One pool for all payloads was not built |

T1, T7 without polling and T10 at depth 1 were not measured here. [An earlier build with four shards](release-figures.md) had 0.34 ms for T1, against a target of 0.25 and a roofline of 0.13,
and 0.074 ms for T10, against 0.07.
