# Priorities instead of flood pacing

**Choice: a request is foreground work if its volume has little in progress, and everything else runs behind it at each
resource. No server holds a request back to protect another.** The disk's half is in [disk-scheduler.md](disk-scheduler.md).

## Problem

The [earlier design](volume-isolation.md) detected floods and paced them at 32 MiB/s. A volume that had only fallen behind looked the
same, and could then never drain. The client's window compared latency with a minimum of the last 10 to 20 s, so a quorum that became
50 ms slower looked like a queue for that long. A slow backup's full log also paused its primary.

## Options

| Option | Verdict |
| --- | --- |
| A fair queue at the primary, with a bound on the work below it | Not built. The first design of volume-isolation.md showed that one request in flight is still a flood. A bound for a whole shard also lets a chunk without a quorum block the others |
| Priority by virtual time at each shard | Not built. A closed loop piles up at one shard, so all others would see a light volume |
| Priority by recent rate | Not built. It needs a fixed rate, or it demotes the busiest ordinary volume on an idle machine |
| Eight foreground slots that a volume may always refill (42ccd0a) | Lost 22% of the peak. A flood appears to run mostly in its slots, unbatched |
| The first excess request closes the slots until it is answered (3a9e48f) | No better. That request often goes to an idle shard and reopens them at once |
| **Foreground only while under 16 pages are in progress in all (7ba7bb9)** | Chosen. It has no state but the requests in progress |

The chosen rule has a weakness, by reasoning: a volume stays in the backlog class while its rate times that class's latency exceeds
16 pages. It loses priority then, but no throughput.

The client's window now aims for an absolute 50 ms plus twice the disk latency that the reply carries. A baseline that the client
measures cannot tell a slow disk, which it should fill, from a queue in the network, which delays pings.

The window starts at 640 KiB. With 1 MiB, the first requests on a link of 1 MB/s queued for over 500 ms and were resent, which
`BacklogOnASlowNetworkWaitsInTheClient` caught.

## Measurements

Peak 16 KiB writes in thousands/s on tmpfs, alternating with 9f2d265 in runs of 2 s. The machine was very busy, so these ran at
real-time priority. The steps are cumulative.

| Step | Two shards, one client | 9f2d265 | One shard, four clients | 9f2d265 |
| --- | --- | --- | --- | --- |
| Slots that close | 41, 43, 50 | 58, 62, 62 | 22, 21, 20 | 32, 4, 33 |
| The chosen rule, turns of 25 µs | 45, 56, 48 | 65, 64, 61 | 24, 21, 27 | 29, 27, 30 |
| Turns of 200 µs | 49, 46, 59 | 54, 54, 59 | 18, 18, 24 | 25, 27, 23 |
| Turns of 600 µs | 48, 46, 57 | The same | 23, 23, 28 | The same |

The turn is 500 µs. On an idle machine, with default settings and runs of 4 s, before the disk scheduler. "Before" is c790de3,
which has the old flow control. The host withheld the vCPUs for 1 to 3 s in its runs, and for 7, 23 and 6 s in the others.

| | Before | Priorities |
| --- | --- | --- |
| Database mix, small writes' p99, ms | 0.70, 0.65, 0.63 | 0.62, 1.02, 0.70 |
| The same with one disk at 50 ms | 139, 180, 0.72 | 1.9, 3.6, 1.3 |
| The same beside a flood | 0.99, 1.06, 0.68 | 1.16, 5.7, 1.47 |
| 4 KiB p99 beside a bulk writer, ms | 0.29, 0.30, 0.34 | 0.24, 0.26, 0.26 |
| Peak with four clients, thousands/s | 82, 83, 82 | 71, 68, 75 |

So the lasting slowdowns ended at a price: 13% of the peak, and a higher p99 beside a flood, which is no longer paced.

With the disk scheduler too (7c60f9f), alternating with 9f2d265 on an idle machine:

| | 9f2d265 | Both schedulers |
| --- | --- | --- |
| A bulk writer beside a light volume, % of alone | 16, 13, 12 | 99, 98, 103 |
| Small writes' p99 beside a flood, ms | 1.58, 0.66, 0.68 | 7.7, 0.81, 0.86 |
| With one disk at 50 ms | 1.06, 0.69, 0.82 | 5.0, 0.90, 0.84 |
| During a rebuild | 0.92, 0.69, 0.70 | 0.77, 0.67, 2.3 |
| Peak with four clients on the emulated disk, thousands/s | 81, 83, 93 | 70, 83, 93 |
| The same on the real disk | 16.0, 18.9, 15.2 | 12.0, 13.8, 13.6 |
| Commit p99 on the real disk at 200/s, ms | 1.5, 0.94, 1.06 | 1.9, 2.2, 0.93 |
| At 2,000/s | 3.5, 1.3, 1.8 | 1.7, 1.9, 1.7 |
| At 6,000/s | 79, 17, 120 | 23, 62, 38 |

The peak in memory has returned, and that on the disk is 15% lower. The old design's trap did not occur in these three runs.

One run each of the three known cases: 3 to 6 s after a failover, a volume at 2,500 writes/s had a mean latency of 0.11 ms. Beside
a 20 ms backup, 6,000 writes/s took 0.11 to 0.15 ms. When a 50 ms backup joined the quorum, 300 writes/s continued at 55 ms.

## The final runs

Commit 7da2014, with one shard and network threads, on the reference profile with 2 GiB. Each round had a new cluster, and measured
each load for 30 s after a warm-up of 2 s. Time ran out before the fifth round's T18 and T19.

| Round | 1 | 2 | 3 | 4 | 5 | 9f2d265, in the short runs above |
| --- | --- | --- | --- | --- | --- | --- |
| The vCPUs' wait for the host, s | 21.9 | 2.4 | 4.7 | 0.8 | 0.4 | |
| T11: small writes' p99 beside a flood, ms | 25.3 | 39.1 | 18.9 | 73.9 | 55.3 | 0.66 to 1.58 |
| Its median over intervals of 250 ms | 3.0 | 2.5 | 2.1 | 8.0 | 1.9 | |
| T11: with one disk at 50 ms | 0.98 | 0.98 | 0.91 | 1.18 | 0.95 | 0.69 to 1.06; seconds when trapped |
| T11: during a rebuild | 1.12 | 2.02 | 1.41 | 1.03 | 1.32 | 0.69 to 0.92 |
| T18: a bulk writer beside a light volume, % of alone | 101 | 99 | 96 | 88 | | 12 to 16 |
| T19: until the usual p99 after a burst, s | 0.5 | 0.5 | 0.5 | 0.5 | | |
| T19: after a primary is killed, s | 0.25 | 0.25 | 0.25 | 0.25 | | |

T18 and T19 hold in all four runs. T11 is missed:

| Miss | Cause | Attempts |
| --- | --- | --- |
| Beside a flood, in every run | Not traced. It is not the host, since the quietest rounds are the worst. The p50 stays at 0.5 ms, with episodes of up to a second at 100 to 400 ms. That fits a busy volume that enters the backlog class, the weakness named above. With four shards the p99 was 0.8 to 7.7 ms in short runs | The three priority rules and the turn lengths above; the fixes of [load-sweep.md](load-sweep.md) |
| One slow disk, in one run | The mix alone has a p99 of 0.84 to 1.08 ms on one shard, so there is no margin | Network threads, without which it is 1.9 ms or more; a [shared log writer](log-writer.md) |
| A rebuild, in every run | The same, and most of the worst intervals are in the first 4 s. The copy probably ends early in a run, so the p99 while it lasts is higher | Repair as a class of its own. Its weight rose from 1 to 8 so that it finishes; that cost was not measured |

Against the old design [on the same traffic](performance-runs.md#alternating-with-9f2d265-f6c6540), the lasting slowdowns of T18 and T19 are gone, but
**T2, T4 and T6 are worse**: a commit p99 of 1.1 against 0.68 ms, 25,000 against 50,000 writes/s under 1 ms, and a peak of 49,000 against
88,000 on emulated memory and 13,900 against 16,400 on the disk. Only T4 on one chunk gains. With four shards the scheduler had the old
T2 and the old peak in memory, so those losses came with later changes, most probably one shard for each disk.

## Constants and lines

The aim was fewer lines in the data path and half its tuning constants. Both were missed.

The data path is the `.h` and `.cc` files of `src/{chunkserver,client,io,replication,rpc,scheduling,store}` and `src/base/tuning.h`.
Lines include comments and blank ones. A tuning constant is a chosen duration, size or count: a numeric `constexpr`, a literal with a
unit, a semaphore's capacity or a default of `TransportLimits`. Formats, protocol limits, settings and hardware sizes are excluded, and
so is a bare factor, as in `2 * latency`. A constant is derived if it scales or names another. Regular expressions did the counting, so
each count may be off by a few.

| | Independent constants | Files that have them | With derived ones | Lines |
| --- | --- | --- | --- | --- |
| 9f2d265 | 249 | 76 | 257 | 22,502 |
| Before the merge, with the scheduler and most new features | 239 | 76 | 254 | 25,254 |
| Every similar constant merged (f17c23d) | 116 | 10 | 157 | 25,271 |
| Only those with one meaning merged (kept) | 166 | 13 | 201 | 25,990 |
| With network threads, and background I/O between log writes | 183 | 15 | 218 | 27,004 |

f17c23d reached half only by sharing equal values between unrelated uses. The connect timeout was the client's resend delay, a shard's
burst allowance was the stall timeout, and nine values changed to fit: a warning came ten times as often, and an unanswered read
confirmation was repeated every 250 ms instead of 160 ms. Those constants are separate again, with their former values. The one change
that stays is that four polls of 200 µs or 1 ms now share 500 µs. The gain is that 152 of the 183 are in one header, with assertions.

The net lines of each commit, by its purpose:

| Cause | Lines |
| --- | --- |
| Network threads, and background I/O between log writes | +1,014 |
| Partial replicas and batched block copies | +793 |
| Expiration and revocation of credentials, and name lookups | +620 |
| Other fault handling: restores, full or damaged disks, exhausted resources, volumes in use | +580 |
| Splitting files by job, the header of constants, and assertions | +436 |
| Merging the logs of several shards | +403 |
| Relays around a primary that a client cannot use | +237 |
| Waits by cause | +184 |
| The scheduler: -225 for priorities instead of flood pacing, +340 for the disk's fair queue | +115 |
| One I/O path on every file system, and concurrent discards | +120 |
| Total | +4,502 |

So the new features explain most of the growth, but the scheduler did not shrink the code either.

## Wrong guesses

- I expected strict priority for admitted work to be free. A saturated shard then handles each append of an idle peer alone, with its
  own log write and status, so the slowest shard is also the least efficient. The old loop's long iterations had batched them by accident.
- I blamed the weight of checkpoints, and then the loop's accounting of foreground time. Neither change moved the peak.
- A low median at the peak is no sign of foreground work. The old design has it too, whenever a closed loop piles up at one shard.

## Not done

Overload has not been repeated on separate machines with the new window. [load-sweep.md](load-sweep.md) has the slowdowns that remain.

## The mutation `schedule_forgets_long_iterations`

The load sweep caught this mutation only through an occasional violation of S3, by a seed that changed with the code: first 57, then 237. After the correctness fixes neither caught it,
and a search of the other seeds had found none when it was stopped after 11 minutes. `SliceQueueTest` now measures the mutation's own effect, the slices' share beside long iterations, with and without it.
