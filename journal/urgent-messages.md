# Urgent messages

**Choice: a saturated shard handles serial writes, their appends and the followers' statuses on arrival, and its other foreground messages in slices** (7128d55d).
At 24,000 writes/s, the median commit p99 of three runs fell from 4.1 to 2.0 ms, although one run was worse. It saves no CPU, so it does not help once the shard
falls behind. **Nothing here improved 6,000 writes/s, where the p99 stays at 0.8 ms against a target of 0.5.**

## Method

The load is `bench/compare.py build --rates N`, on the reference profile. An uncommitted patch put timestamps into each frame, and selected the variants at run time.
In a *rotating* run, all processes changed to the next variant every 500 ms, and the first 100 ms of each turn were not counted. A backlog outlasts a turn, so
rotating runs are no evidence once the shard has fallen behind. Two of the three at 24,000/s are of that kind. All runs are too short to publish, and [longer ones](large-commits.md#urgent-frames-first) followed.
The machine was an idle AMD VM of 32 cores, unless it says Intel.

## Problem

Means around each percentile of the commits, in µs, before the change:

| | Total | KiB | Behind the previous commit | Client and generator | Four legs (100 injected) | Of those, before the primary's sends | Waits for the primary's shard | Backup's wait and log write |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6,000/s, p50 | 335 | 6 | 1 | 19 | 208 | 11 | 8 | 81 |
| 6,000/s, a typical commit over 100 kB | 677 | 112 | 3 | 44 | 420 | 7 | 8 | 183 |
| 24,000/s, p50 | 551 | 10 | 71 | 22 | 272 | 37 | 48 | 120 |
| 24,000/s, p99 | 5,887 | 50 | 2,479 | 46 | 1,106 | 669 | 1,896 | 308 |

Wrong guess: that the [legs of 3 ms](shard-path.md#result) were queues in sockets and network threads. An append or a response leaves the shard only after the iteration has handled
all received messages, so a long iteration also counted as a leg. No single step of the shard took 0.5 ms in a run on Intel that had the same tail. The likely mechanism is
that a long iteration earns the slices a long turn, during which the next large batch arrives.

The generator's lateness was at most 0.18 ms at the p99 in the runs that held 24,000/s, so neither it nor the library causes the [earlier 0.9 to 1.5 ms](figures-of-0.3.0.md).
Those runs had 2.3 to 2.9 context switches of clients for each write, and these at most 0.4. On a machine short of CPU, both rose together. So spinning threads probably shared a CPU. That is not fixed.

## Design

A flag in the envelope marks the message. Release 0.2.0 ignores it, and its own messages are all handled in slices. An urgent message passes others, but none passes it, so a barrier and the
question for lost calls still follow everything that was sent before them. The other messages keep their order of arrival, and a slice takes 128 KiB of them, so a backlog is still batched.
Every status is urgent, because it is cheap, and may acknowledge a commit through its prefix.

Three alternating runs of 5 s at 24,000/s, in ms. The host took the most CPU time in the first round, and the least in the last.

| | Commit p50 | p99 | p99.9 | Small writes' p99 | Reads' p99 | Peak of 16 KiB writes, memory profile, thousands/s |
| --- | --- | --- | --- | --- | --- | --- |
| In order of arrival | 0.60, 0.55, 0.50 | 6.9, 4.1, 3.6 | 20, 17, 13 | 281, 497, 57 | 153, 331, 19 | 56, 55, 53 |
| **Urgent first** | 0.55, 0.52, 0.46 | 12, 2.0, 1.4 | 95, 8.3, 2.4 | 528, 204, 45 | 319, 147, 16 | 57, 57, 54 |
| And [encoding and checksums off the shard](shard-path.md) | 0.50, 0.46, 0.43 | 2.0, 1.4, 1.3 | 4.8, 2.5, 4.2 | 44, 21, 24 | 16, 15, 1.5 | |

| Rotating run: commit p99; p99.9 | In order of arrival | Urgent first |
| --- | --- | --- |
| 24,000/s, Intel, whose shard has more headroom, 9 s | 2.98; 9.2 | 0.91; 1.24 |
| 24,000/s, 18 s, with a backlog of 0.4 s. The median p99 of the turns is in parentheses | 338 (3.6); 437 | 63 (1.7); 171 |
| 10,000/s, Intel, 6 s | 0.77; 1.08 | 0.77; 1.04 |
| 6,000/s, 18 s | 0.79; 1.05 | 0.81; 1.07 |

## What lost

One rotating run each, with the commit p99 in ms without and then with the change. Only the last was committed.

| Option | Result |
| --- | --- |
| A connection of their own for commits, which network threads serve first | 0.78 and 0.78 at 6,000/s; 1.6 and 1.8 at 15,000/s. With the next row, in separate runs at 24,000/s: 5.7 and 7.8, with 9.7 packets for each write instead of 8.2 |
| More network threads, earlier, balanced with a higher cost for each message | 1.5 and 1.6 at 15,000/s |
| Both, and the client and the shard serve that connection first | 1.5 and 1.3 at 15,000/s. At 24,000/s every variant had over 400, but this one the lowest p90: 5.7 against 24 to 179. That led to the flag, which needs no connection |
| That connection stays on the shard's thread | 0.78 and 1.02 at 6,000/s |
| Slices of 48 KiB of messages | 0.91 and 0.93 at 24,000/s on Intel |
| Large commits are encrypted and sent in parts of 32 KiB instead of 63 | 0.81 and 0.81 at 6,000/s. The first bytes arrive 15 µs earlier, and the last do not |
| The poll times of a burst's payloads add up, so that a shard stays awake between commits (fc8f2617, removed by ff047148) | 0.81 and 0.84 for `--workload t16 --interface nbd`. The shards already spin at that load |

## Why 6,000/s misses 0.5 ms

Eight percent of the commits have 16 to 128 KiB, evenly distributed, so 1% have at least 114 KiB. Such a commit takes 0.60 to 0.68 ms with no queue at all. About 0.21 ms of that is injected,
each of its two transfers takes 0.09 to 0.14 ms, and the backup's encoding and copy to tmpfs 0.07 to 0.1. The TCP windows of foreground connections did not limit it. Commits behind such a commit add the rest.

Not built: forwarding a payload to the backups while it arrives, which could save one transfer, and [direct acknowledgment](direct-acknowledgment.md). Together they would save an estimated 0.15 ms of one commit.
