# Cores that follow the load

**Choice: one shard for each disk, which polls for 1 ms after a payload.** Three servers use 3 cores at the fleet's rate and 1.4 at a tenth
of it. "How long one shard polls" has those figures; the rest is about an earlier design for four shards.

**Polling turns were not adopted.** Commits 1683784, 521a62f and 50b9944 let shards take turns to poll, and removed two allocator settings. The commit
"Remove the polling turns" undoes all three. Turns cut the cores from 12 to 0.9 and 3.5, but double the latency at depth 1, which is
a regression for every commit log. One shard for each disk has the cores without that cost, so it was built instead.
Below, "now" means 50b9944.

## Problem

Every shard spun for 100 ms after a payload ([event-loop-waiting.md](event-loop-waiting.md)). Three servers of four
shards used 12 cores for 200 writes/s. The targets are 1.5 cores there, and 3 at the fleet's 2,000 writes/s.

Cells are the commit class's p50 / p99 in ms, then the cores of three servers, for each of three alternating runs.
The rules were switched at run time in one cluster, under the database mix on 20 volumes. The tails on the disk are poor
evidence: series A ran on an idle VM whose host disk stalled for up to seconds (a bare log's p99 was 7.2, 0.85 and
0.50 ms), and the others on a VM with a load average of 30 to 45. The cores and the p50 repeat well.

## Options on the disk

Series A, 400 chunks, runs of 5 s:

| Shards, rule | 2,000/s | Cores | 200/s | Cores |
| --- | --- | --- | --- | --- |
| 4, all spin 100 ms (before) | 1.19 / 29, 2.92 / 1,091, 1.14 / 940 | 10.9 to 11.9 | 0.95 / 7.0, 0.65 / 1.6, 0.58 / 1.2 | 12 |
| 4, all spin 300 µs | 7.41 / 1,225, 0.90 / 4.2, 0.67 / 2.4 | 5.4 to 5.9 | | |
| 4, the last to become idle spins 1 ms | 1.18 / 7.2, 17 / 977, 0.81 / 35 | 4.4 to 4.6 | 0.87 / 2.4, 0.79 / 2.0, 0.70 / 2.4 | 0.9 to 1.0 |
| The same, and the others spin 150 µs | 1.04 / 6.6, 0.98 / 134, 0.70 / 2.5 | 5.0 to 5.2 | | |
| 4, sleep | 1.11 / 6.5, 1.00 / 4.1, 0.88 / 3.3 | 2.1 to 2.2 | | |
| 1, spin 100 ms | 0.68 / 3.7, 0.60 / 2.4, 0.69 / 63 | 3.0 to 3.1 | | |
| 1, spin 1 ms | 0.74 / 4.8, 1.58 / 41, 0.57 / 1.9 | 3.0 to 3.1 | 0.77 / 3.1, 0.78 / 1.6, 0.61 / 1.3 | 1.3 |
| 1, sleep | 1.18 / 11, 1.05 / 16, 0.84 / 4.6 | 1.7 to 1.8 | | |

Wrong guess: one spinning shard would cost one core. It kept spinning while the others worked, so their work came on top.
A shard now takes the turn when it wakes. Series B, 1 GiB, runs of 2.5 s:

| Shards, rule | 2,000/s | Cores | 6,000/s | Cores |
| --- | --- | --- | --- | --- |
| 4, all spin 100 ms | 0.85 / 10, 0.67 / 9.8, 0.53 / 7.0 | 4.9 to 11.5 | 2.7 / 170, 1.4 / 64, 1.6 / 95 | 7.4 to 11.5 |
| 4, turn taken when idle | 0.95 / 8.8, 0.77 / 4.2, 0.68 / 2.9 | 2.5 to 3.4 | | |
| **4, turn taken on waking** | 0.92 / 7.6, 0.82 / 3.5, 0.68 / 3.1 | 2.2 to 3.2 | 4.0 / 1,082, 1.7 / 84, 1.8 / 85 | 3.5 to 4.8 |
| The same for 300 µs | 0.95 / 7.1, 0.77 / 3.5, 0.69 / 3.0 | 2.2 to 3.0 | | |
| 4, sleep | 0.82 / 7.4, 0.92 / 4.0, 0.75 / 3.5 | 1.7 to 1.9 | | |
| 1, spin 1 ms | 0.58 / 7.0, 0.57 / 2.6, 0.55 / 3.6 | 3.0 | 1.4 / 70, 1.3 / 106, 1.5 / 93 | 3.1 |

Twelve spinning shards had the worst p99 at 2,000/s in two of three rounds, and in all three of series C (10, 35 and 26 ms against 8.5, 7.1 and 15). That fits the suspicion that they delay the kernel
workers that issue flushes, but it was not traced.

## When all shards spin

The commit "Let a chunkserver's shards take turns to poll" exempted a shard that worked for a third of its time. On faster
storage that lost what polling buys (series C, runs of 1.5 to 2.5 s; the best of three, because the host was busy):

| Load | 4, all spin | 4, turns | 1 shard |
| --- | --- | --- | --- |
| Database mix at 6,000/s, reference | 0.24 / 0.57, 12 cores | 0.35 / 0.78, 5.3 | 0.25 / 0.62, 3.0 |
| 16 KiB at 6,000/s, emulated memory | 0.12 / 0.59, 10.7 | 0.22 / 1.09, 3.5 | 0.08 / 0.23, 3.0 |
| 16 KiB at depth 1, emulated memory | 0.08 / 0.19, 11.7 | 0.21 / 0.66, 3.0 | 0.06 / 0.14, 3.0 |

Thresholds of 15%, 50% and 66% were tried too. At 15% all shards spin in the mix at 6,000/s, but the other two loads need less
CPU than the fleet's load does on a disk, so no threshold separates them. The next commit uses the chunkserver's rate of
payloads instead: all shards spin from 7,000 a second, 1.5 times the fleet's.

The result with four shards (series D, 400 MiB, runs of 1 to 2.5 s on the busy VM): the p50 of each run in ms, and the range of cores.
No difference in the mix's p99 is resolved: it was 6 to 550 ms for all three builds.

| Load | Now | The build before the turns | 9f2d265 |
| --- | --- | --- | --- |
| Mix at 2,000/s, disk | 1.24, 1.17, 2.16; 2.5 to 2.9 | 0.93, 0.88, 0.94; 6.7 to 8.6 | 0.99, 0.79, 1.40; 4.8 to 7.5 |
| Mix at 200/s, disk | 1.46, 1.63, 2.00; 1.0 to 1.1 | 1.08, 1.26, 1.38; 5.3 to 7.8 | 1.06, 1.12, 1.71; 4.4 to 7.5 |
| Mix at 6,000/s, reference | 0.88, 1.03, 0.76; 6.4 to 8.0 | 0.73, 1.31, 0.71; 6.8 to 7.3 | 0.72, 0.57, 0.86; 7.3 to 8.5 |
| 16 KiB at 6,000/s, emulated memory | 0.24, 0.29, 0.13; 5.3 to 10 | 0.22, 0.36, 0.16; 5.4 to 10.7 | 0.19, 0.24, 0.14; 5.1 to 10.3 |
| Writes at depth 1, the same | 0.38, 0.53, 0.40; 1.8 to 2.2 | 0.23, 0.20, 0.15; 6.0 to 10.4 | 0.18, 0.17, 0.19; 6.0 to 10.4 |
| Reads at depth 1, the same | 0.27, 0.33, 0.28; 1.4 to 1.8 | 0.11, 0.17, 0.08; 6.8 to 10.6 | 0.16, 0.13, 0.07; 7.4 to 11.8 |

**The cost:** below that rate, a request for a shard without the turn pays a wake-up. A closed loop at depth 1 over several chunks
stays below it, so its p50 doubles, and its p99 on the busy VM was 2 to 4 ms instead of mostly under 1. One shard avoids this.

On an idle VM, the final rules with default settings and 1 GiB: the median of three runs of 5 s, and the worst in parentheses.

| Database mix | Commit p50, ms | Commit p99, ms | Cores |
| --- | --- | --- | --- |
| 200/s, disk | 0.70 (0.75) | 1.8 (1.84) | 0.90 (0.91) |
| 2,000/s, disk | 0.69 (0.73) | 2.4 (2.42) | 3.47 (3.56) |
| 6,000/s, disk | 1.2 (1.24) | 82 (86) | 12 |
| 6,000/s, reference | 0.29 (0.30) | 0.82 (0.87) | 12 |

So 2,000/s misses its 3 cores by half a core. At 6,000/s the busiest volume's log has about 830 writes/s, one at a time, so a
commit of 1.2 ms saturates it, and its p99 is queueing.

## One shard against four

One shard has the lowest latency at every load above, on 3 cores, and needs no turns. Its cost is the peak: 11,700, 12,600 and
11,900 writes/s of 16 KiB on the disk (3.2 cores), against 16,300, 14,400 and 14,500 with four (6.9 cores), and about 20,000 on
tmpfs. The default is unchanged. One thread for each disk, with other threads for TLS under load, would have both.

## A machine that is short of CPU

No new rule was needed beyond the turns. The suspension after preemptions still applies, and on the busy VM the cores at 2,000/s
fell to 2.2 to 2.4 against 1.7 to 2.0 without any polling; before, they were 3.5 to 5.7.

## The allocator

Peak 16 KiB writes on the emulated disk, one shard, five alternating runs of 2.5 s at real-time priority:

| | Thousands of writes/s | Page faults/s after the first run | Resident MiB |
| --- | --- | --- | --- |
| **Now** | 17.6, 19.0, 18.5, 19.9, 21.9 | 5 to 150 | 245 |
| Huge pages (before) | 17.9, 22.1, 21.9, 20.3, 26.0 | 0 | 276 |
| mimalloc's own `operator new` | 16.7, 18.1, 18.8, 24.8, 20.1 | 0 to 136 | 213 |
| Free pages returned after 25 ms | 16.8, 23.1, 22.8, 18.2, 26.1 | 12,000 to 19,000 | 115 |

- **Huge pages are removed.** They were ahead in each round, by 2 to 19%, but the variant with the most page faults was as fast,
  so a gain is not shown. In the mix on the reference profile the p99 was 1.45, 0.79 and 0.77 ms with them, and 4.2, 1.10 and
  0.78 without, while the host became quieter. With four shards and 400 chunks they cost 662 MiB against 312 to 373, and their first touch
  was the stall of 8 ms in [roofline.md](roofline.md).
- **The replacement of `operator new` is removed.** It had lowered the allocator's share of a profile, but the rate does not show it.
- **The delay before pages are returned stays.** It removes nearly all page faults, and roofline.md has its gain at the p99.9.

## How long one shard polls

The database mix on a disk, on an idle VM of 32 cores, with the method of [commit-path.md](commit-path.md). Commit p50 / p99 in ms, and the cores of three servers.
The runs at 200/s lasted 2.5 s, so each p99 rests on a few samples.

| `poll_time` | 200/s | Cores | 2,000/s | Cores |
| --- | --- | --- | --- | --- |
| 100 ms (before) | 0.52 / 1.06 | 3.00 | 0.49 / 1.18 | 3.02 |
| 3 ms | 0.54 / 1.28 | 2.36 | | |
| **1 ms** | 0.58 / 1.44 | 1.37 | 0.50 / 1.20 | 2.99 |
| 0.4 ms | 0.62 / 1.59 | 0.63 | 0.50 / 1.15 | 2.83 |

1 ms is the longest that meets the target of 1.5 cores. It costs about 0.4 ms of p99 at light load, and nothing at the fleet's rate.

## The allocator, with one shard and network threads

Huge pages and the replacement of `operator new` are removed, because no gain could be shown. Peak 16 KiB writes of four clients on the emulated
disk, in thousands a second, in three alternating runs of 3 s on a busy host:

| | Huge pages | Ordinary pages |
| --- | --- | --- |
| The replacement | 27, 30, 46 | 42, 47, 30 |
| mimalloc's own | 14, 45, 29 | **22, 29, 37** |

These runs cannot resolve less than about 30%. The first touch of a huge page is a known stall of 8 ms, which decided it.

## Light volumes (K311)

A client spun for 100 ms after a payload, so 12 writes/s kept a gateway's core busy. Since 60e05841:

- A client spins for 1 ms after a payload, a shard for 0.6 ms and a network thread for 0.2 ms.
- A loop whose waits average under 0.5 ms spins four times as long after any event, up to 3 ms. So it rarely sleeps under load.
- No loop or waiting caller spins with fewer than four cores in its affinity mask, or under a quota below that mask. Both are read at the start.

At 12 commits/s, an NBD server now uses 0.01 cores and a mount 0.02. The mix on a disk, in two alternating runs of 5 s on an idle VM of 32 cores.
The clients' cores include four generator threads that always spin:

| | Commit p50 / p99, ms | Servers' cores | Clients' cores |
| --- | --- | --- | --- |
| 200/s, 70e4a326 | 0.66 / 2.5; 0.73 / 2.3 | 1.5 | 11.9 |
| 200/s, now | 0.78 / 4.9; 0.87 / 3.2 | 0.6, 0.7 | 4.4 |
| 2,000/s, 70e4a326 | 2.75 / 69; 0.61 / 2.0 | 3.4 | 12.0 |
| 2,000/s, now | 0.57 / 1.9; 0.50 / 1.4 | 3.4, 3.3 | 8.3, 8.4 |

**The cost:** at 200/s the p50 rises by 0.13 ms, despite direct submission, and the p99, of five samples, is worse in both runs. `poll_time = "100ms"` restores the spinning.

A trace of 500 commits/s through NBD then attributed about half of the slowest 1% to wake-ups. So a client now spins for 2 ms, and the load threshold follows the poll time:
three quarters of it, at most 1.5 ms, with spins of up to 8 ms. The figures above precede that, and its gain was not measured. A shard still sleeps between such commits.
