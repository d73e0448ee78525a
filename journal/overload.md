# Overload

## Problem

Six machines completed 2,000 writes/s each when offered that, and 1,650 when offered 3,000. In the run of 600, a third of the
chunks changed epoch although no process had failed, and the history check failed its 15 s stall limit. In its logs, the
machines that most often lost support were also those that most often withdrew it: their network path was saturated.

All figures here are from 14 reserved cores of a machine that was otherwise busy.

## Reproduction

Six chunkservers of two shards, each with a client of 60 chunks that offers skewed Poisson 16 KiB writes for 6 s. A seventh
client writes 40 times a second, as the history check does.

| Set-up | Bottleneck | Offered, for each machine |
| --- | --- | --- |
| Network | In a network namespace, `lo` is redirected to an `ifb` device with an `htb` class of 400 Mbit/s and a FIFO of 1,000 packets for each server's port: 1,010 writes/s | 2,000 |
| CPU | Three servers on each of two cores | 4,000 |
| Disk | All six on the real disk | 5,000 |

Shaping `lo` itself delays no ping, since TCP Small Queues keep the backlog in the sockets. It still halved the throughput.

## Causes

Nothing kept a queue short. A client could have 8 MiB outstanding on each shard, which is seconds of a saturated link. Once
a queue passed each fixed timeout, that timeout added load:

| Delay | Reaction | Effect |
| --- | --- | --- |
| 20 ms | The primary probed the follower, on another connection, 100 times a second for each chunk. The follower fetched records that were only queued | Appends crossed the slow path twice. A fetch that came too late started a block copy |
| 250 ms | Pings no longer kept a lease supported | Refusals, and resends |
| 500 ms | The client resent the payload | Writes crossed it twice or more |
| 1 s | The primary released its epoch, and the client resent everything. The recovery waited in the same queues, and gave up after 1 s | It sustained itself |

## Options

| Option | Verdict |
| --- | --- |
| Timeouts that follow the measured delay | Not built. The queues would still grow, T12 would suffer, and longer support would have to outlive a restart (L4) |
| Priority for pings | Not built. The queue is in the network, which may ignore it |
| A smaller fixed window | Tried earlier: from 32 to 8 MiB raised the throughput under overload from 59% to 71% of the peak (f4b512a, together with the first volume window). No size suits both one client and hundreds |
| Wait for the slowest replica | Not built. One slow machine would slow the whole cluster |
| **A window for each chunk that follows latency; barriers before fetches; no appends to a congested third replica** | Chosen (cf11e49). [src/scheduling/README.md](../src/scheduling/README.md#overload) has the rules |

The window is for each chunk and not each connection, so that a chunk without a quorum cannot hold a small window against the others.
No failure detector changed.

## Result

The three mechanisms were measured together, and the later runs include other changes.

| Set-up | Measure | Before (eb051b7) | After |
| --- | --- | --- | --- |
| Network | Writes/s a machine | 67, 82 | 995, 994, 991 |
| | New epochs | 6,565, 2,303 | 0, 0, 0 |
| | The light client's p99, ms | Timeouts | 195, 75, 91 |
| Network, one link at half the rate | Writes/s a machine | 100 | 939, 922 |
| | New epochs | 6,739 | 0, 0 |
| | The light client's p99, ms | Timeouts | 5,067 (see below), 161 |
| CPU | Writes/s a machine | 703, 584 | 1,605, 1,637 |
| | New epochs | 101, 45 | 0, 0 |
| | The light client's p99, ms | 1,795, 2,684 | 201, 413 |
| Disk | Writes/s a machine | 1,304 | 1,583, 2,202, 2,066 |
| | New epochs | 1 | 1, 0, 0 |
| | The light client's p99, ms | 1,485 | 4,211 (see below), 93, 95 |

The overloaded clients' own writes still wait for seconds, in the library. With the half-rate link, some reached their
20 s timeout: that machine is offered four times its capacity, and keeps its primaries.

## What failed

1. **A light client was throttled by the queues of others.** Its window fell to one request, below its own rate, and its p99 was 4 to 5 s.
   Four pages now always fit while few requests wait.
2. **The window could deadlock a client** without any fault. A write that waited for it asked for the connection's window after its
   own dependents had. Both are now requested in the order of the calls (5739bad). The simulator's seeds and my tests had missed it.

## Stalls on one machine

At peak load (T6, four clients, three shards) one server fell 1,000 to 1,500 records behind as a backup, since the other two commit without
it. It then fetched and copied blocks (up to 90 MiB/s in a healthy cluster), its peers retained their logs, and the throughput fell by half.

| Longest write in 5 s, ms | Before | This change | With fff8851 and 86df150 too, which address the late backup itself |
| --- | --- | --- | --- |
| T6 | 349, 269 | 165 | 104 |

The stalls of seconds in T3 beside other clusters were not reproduced as such. Beside fio at 0.7 to 1 GB/s, T3's p99 was 41 ms
before and 33 ms after. Those runs completed half of what was offered, so the disk was saturated, as in the disk rows above.
