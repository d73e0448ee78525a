# What small writes wait behind

Figures are from 14 reserved cores of a virtual machine that was otherwise busy, unless they say "32 cores": then they
have the default four shards and four client processes, and most other work was paused. The host was always shared.

**Result.** T2's p99 is 0.6 to 0.85 ms when no thread loses its CPU, and about 0.58 ms with nothing but the small writes.
The target needs a lower median, which no change here achieved. Runs above 1 ms had one of
[four causes](#runs-with-a-p99-of-milliseconds) outside the request path.

## T2 waits mostly for itself

Half of T2's writes are commits, one at a time for each volume, and the busiest of its 20 volumes has 833 a second. A
queueing model of that load, in which every write takes the same time and nothing else interferes, gives:

| Time of one write, us | 160 | 200 | 226 | 250 | 280 | 320 |
| --- | --- | --- | --- | --- | --- | --- |
| Small-write p99, us | 272 | 357 | 413 | 465 | 532 | 622 |
| p99.9, us | 361 | 492 | 578 | 660 | 768 | 925 |

So a p99 of 0.5 ms needs every write to take about 265 us, against a measured floor of 226. Three runs with two shards had
medians of 257, 307 and 283 us, and a p99 of 578, 778 and 770 us. The model explains about three quarters of that p99, and the
median is the lever. In a profile of T2 the kernel had 53% of the chunkservers' time, and no function of Cleat's over 0.5%.

## Method

A temporary build, which was not committed, logged eleven points of each write on `CLOCK_MONOTONIC` in the generator,
the client's I/O thread, the primary and the backups. It also logged what each thread was running, so that each wait on
a write's critical path is charged to an activity. It did not visibly change the p50.

Alternating whole runs resolved nothing: three clusters of one binary gave p99s from 0.7 to 4.6 ms. So each variant was
a run-time switch, and all processes changed to the next one every 67 ms within a run of 25 s. Each then has 20,000 to
30,000 samples from the same seconds. Identical variants still differed by up to 270 us at the p99 on a noisy host, and by 7 at the p90.

## Where the time goes

Commit e32317b, 32 cores, 34,917 small writes: p50 269, p99 751, p99.9 1,386 us. Means around each percentile, in us:

| Stage | Injected | p50 | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| Behind the volume's earlier commits of up to 16 KiB | | 0 | 184 | 575 |
| Behind larger commits | | 0 | 54 | 101 |
| Generator, C API and completion | | 14 | 29 | 24 |
| Client to primary | 25 | 49 | 104 | 194 |
| Admission, with the wait for an overlapped batch | | 3 | 6 | 105 |
| Primary to backup | 25 | 51 | 106 | 172 |
| Log write | 52 to 60 | 67 | 74 | 77 |
| Backup to primary | 25 | 43 | 98 | 162 |
| Primary to client | 25 | 41 | 108 | 202 |

| Each write of the slowest | 1% (350) | 0.1% (35) |
| --- | --- | --- |
| Waited for an earlier commit, and met nothing below | 196 | 14 |
| Met one uninterrupted step of over 150 us, which is probably an interrupt or the host | 65 | 16 |
| Overlapped a batch in progress, and so had to wait for it (W1) | 4 | 3 |
| Only queued behind other work | 85 | 2 |

The tail is one shard's. The primary of the busiest volume's first chunk, which holds its commit log and its hottest pages,
had 24% of the small writes, was 37% busy and had a p99 of 1,114 us. The other eleven were 10 to 18% busy, with 404 to 558.
It waits for other small requests: checkpoint and bulk slices were about 35 us of the p99. A `send` takes 9.5 us, and the
servers make 66,000 a second. The machine also interrupts each spinning thread 630 times a second, for 36 us on average.

Parts of the load switched off, on 32 cores, in us:

| | p50 | p97 | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| The whole mix, with the postponed checkpoints of the last two rows | 282 | 512 | 637 | 1,008 |
| No batches | 276 | 477 | 590 | 888 |
| No reads | 285 | 531 | 641 | 956 |
| No checkpoints | 280 | 483 | 592 | 883 |
| None of these, and no commit over 16 KiB | 282 | 493 | 584 | 816 |

On 14 cores with one client process, the last row was 258, 427, 504 and 727.

## Runs with a p99 of milliseconds

| Cause | Evidence | State |
| --- | --- | --- |
| The host takes a virtual CPU | Gaps of 1 to 3 ms with no context switch. Three runs on 32 cores with 140, 220 and 240 ms of steal time had a p99 of 0.62, 1.17 and 1.25 ms, but a run with as much steal time a second had 0.75 | Outside Cleat |
| A new server's heap grows | The first touch of a huge page stalls a shard for 8 ms here. Nine faults in the first 4 s of the mix, and none in the next 23 | Open. A warm-up of 2 s excludes most; the earlier published runs had 0.4 s. Touching the heap at start-up was not built: it costs every idle server its peak memory |
| etcd, a controller or a control thread wakes on a spinning thread's CPU | 1 to 2.8 ms each, with two clusters on 14 cores. With one cluster on 32 cores, preemptions total 4 ms/s over twelve shards | Only where the control plane shares the cores |
| Polling is still suspended | After two clusters prefilled on 14 cores, half of the threads slept through the next run: p50 594 us, p99 6.4 ms | Open. A suspension lasts up to 2 s. A lower limit would cost 6 ms each time beside a CPU-bound process |

Which of these produced the published 1.1 to 3.8 ms is not known, as those runs were not traced. Their conditions allowed all four.

## Changes

### The generator submits large writes from a second thread (a97048d, 644bf8e)

**This gain is the generator's, not the product's.** Generating a batch and copying it into the library stopped the
generator for up to 0.5 ms, which was 75 us of the 190 by which the slowest fifth of the writes beside a batch exceeded the others. An
application that submits batches and commits from one thread still pays for the copy.

| p99; p99.9, us | One thread | Two |
| --- | --- | --- |
| One client process | 763; 2,029 | 711; 1,156 |
| Four, 32 cores | 633; 1,546 | 637; 1,008 |

Batches pay the thread's wake-up: their p50 rose from 4.0 to 4.5 ms, and from 2.6 to 3.0. The first version blocked the
generator while a small write overlapped a batch that was not yet submitted; now that write joins the thread's queue.

### Primaries are spread over shards (4aa5fe8)

A chunk's shard is `(volume + index) % shards`, and first primaries were assigned in turn. With three servers of three
shards, each server had all its primaries on one shard: 37 to 49% busy, beside 14 to 23%. Four servers of four shards
did the same in a test. Ties now go to the server with the fewest primaries on that shard, which gave 16 to 31%. The effect on
latency was not resolved (four alternating runs: p99 1.41, 0.66, 0.75, 0.77 ms before; 2.65, 4.23, 0.80, 0.66 after).
Three servers of four shards were never affected. With four servers, the choice of replicas still leaves each server one shard without primaries.

### Table pages are encoded in slices (e32317b)

At a raised queue depth, a checkpoint encoded hundreds of table pages in one step of up to 1.3 ms. With slices of 8
pages (the commit uses the existing constant of 16), p99; p99.9 in us:

| | Before | After |
| --- | --- | --- |
| 12,000/s on one chunk | 693; 1,256 | 629; 886 |
| 30,000/s on 8 volumes | 737; 1,248 | 761; 1,405 |
| 50,000/s on 8 volumes, 32 cores | 1,160; 1,825 | 1,125; 1,788 |

## Failures

I expected background slices to be the tail, since hundreds a second take 25 to 100 us. None of these was committed.
T2 in one run, in us:

| Variant | p90 | p99 | Batch p50 |
| --- | --- | --- | --- |
| Unchanged | 379 | 621 | 2,950 |
| Checkpoint slices of 16 records, and tmpfs copies of 32 KiB | 372 | 634 | 3,406 |
| And bulk socket slices of 31 KiB, and log writes of 64 KiB | 372 | 654 | 4,221 |
| And no slice within 20 us of a timer | 371 | 645 | 4,923 |
| Short checkpoint slices, and no slice for 200 us after a small payload | 370 | 655 | 4,624 |

| Idea | Result |
| --- | --- |
| Yield every 3 to 30 us instead of in every spin, with 0 to 32 `pause` instructions, to spare a sibling hyperthread | p50 275 to 281 us against 279, on 32 cores |
| Two shards instead of four | p99 1.34, 0.89, 0.73 ms against 1.25, 1.17, 0.62, on 32 cores. The default stays |
| Let bulk slices wait through 10 ms of other work instead of 1 | At 50,000/s, p90 581 us against 600, and p99 1,167 against 1,093 |

## T4

At 60,000/s on 32 cores, eight of twelve shards are 85 to 99% busy, with the trace's overhead, and the p99 is 3.7 ms. At
50,000/s it is 1.16 ms. So the limit is CPU time for each write ([roofline.md](roofline.md)), and skew comes second. On 14
cores, 30,000/s had a p99 of 0.75 ms, and 12,000/s on one chunk 0.67 ms; 10,000/s had 1.03 ms while the host was slower.

## T9, and the first write to an idle chunk

T9's small writes used to be due with the large one, and reached the primary first. Since 450de5d they are due 10 ms
later. The large write's 20 ms hold begins after it has its `seq`, and it completes within 23 ms, so it has the lower
`seq`, and is still open when the 40 complete. The slowest of a trial took 0.9 to 1.4 ms in six traced trials, and the slowest of a
run 1.4 to 3.2 ms in six runs. The primary is busy for 0.7 ms of that, 18 us for each write, and a single write needs 0.25 ms.

A write to a chunk that was idle for 6 s takes 643 us at 30 writes/s. I expected sleeping shards to be the cause, but
wake-ups are 21 us of that, and with `--poll-time 5s` it takes 557. Every step is three to five times slower than under
load, the kernel's too: the client's `send` takes 66 us instead of 12. That points to cold processor caches, which this
machine has no counters to confirm. T9's trials, 50 ms apart, probably pay part of the same cost.

## Checksums of bulk payloads

The primary, each backup and each read computed the checksum of up to 32 MiB in one step. 91cc37e uses slices of
128 KiB. 1fe715b acknowledges a log batch with one status instead of one for each record. The two were timed together,
in the memory profile with one shard, alternating.

| 4 KiB writes, p99, ms | Before | After |
| --- | --- | --- |
| T8, 128 MiB log | 1.66, 1.73, 1.30 | 0.96, 0.65, 0.83 |
| Beside a 16 MiB writer, 128 MiB log | 25, 19, 14 | 20, 14, 18 |
| The same, 512 MiB log (not alternating) | 27, 17 | 15, 2.6 |
| T9's 40 writes, nothing injected | 1.63, 1.44, 1.37 | 1.76, 1.60, 1.63 |

T8 gains. The 16 MiB writer got 8, 10 and 12 writes/s against 15, 13 and 19 with the small log, and 21 and 19 against
16 and 17 with the large one. The stalls beside it remain, and their cause is not known.

I expected the shared status to help T9, where it saves up to 78 of 80 messages. T9 was 0.1 to 0.3 ms slower in all three runs
instead, perhaps because the slices of its 512 KiB write now interleave with the small writes.

## Other loads

One run of 1.5 s each, on the reference profile with two shards.

| Load | Small-write p99, ms |
| --- | --- |
| T4: 10,000/s on one chunk | 0.79 |
| T4: 20,000/s on one volume | 0.64 |
| T11: one disk at 50 ms, after that server's restart (an earlier run had 1.34) | 0.85 |
