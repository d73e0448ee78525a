# How an event loop waits

## Problem

A replicated write crosses four sockets, and each crossing may have to wake a thread. On the
development VM a 16 KiB loopback round trip with blocking sockets takes 112 us, of which the TCP
stack is about 15 us. The rest is two wake-ups of idle virtual CPUs. The target for a whole write is
185 us, so sleeping between hops cannot reach it. But an idle server must use no CPU, and one core,
or more loops than cores, must work well.

All figures here are from `cleat-floor --filter round_trip_tls` (16 KiB request, 64-byte response),
medians of three 1 s runs, on a shared 32-core VM with a load average of 5 to 12. Differences under
a factor of 1.5 are within its noise.

## Options

1. **Sleep** in `io_uring_enter`.
2. **Spin** with `pause`.
3. **Spin with `sched_yield`**, so that a runnable thread on the same CPU runs.
4. **Option 3, suspended after a preemption.** If one `sched_yield` takes 500 us or more, the loop
   only sleeps for 2 ms; that time quadruples, up to 1 s, while preemptions recur.

The ring uses `IORING_SETUP_DEFER_TASKRUN` and `IORING_SETUP_TASKRUN_FLAG`: a completion sets a flag
in shared memory and sends no interrupt, so a spinning loop reads three words to find work. `Post`
writes to the eventfd only if the loop has announced that it sleeps.

p50 / p99 in us. "Closed" is depth 1; "open" is Poisson 2,000/s for each pair of loops.

| CPUs | Load | 1. sleep | 2. pause | 3. yield | 4. yield, suspend |
| --- | --- | --- | --- | --- | --- |
| Plenty | closed | 112 / 193 | 28 / 76 | 29 / 68 | 26 / 60 |
| Plenty | open | 216 / 703 | 34 / 101 | 41 / 254 | 47 / 178 |
| 1 for 2 loops | closed | 25 / 67 | 202 / 3,319 | 25 / 59 | 24 / 59 |
| 1 for 2 loops | open | 119 / 432 | 1,887 / 8,703 | 34 / 100 | 33 / 124 |
| 2 for 8 loops | closed | 68 / 183 | 30 / 9,759 | 68 / 129 | 71 / 140 |
| 2 for 8 loops | open | 177 / 1,984 | 3,733 / 14,927 | 45 / 129 | 43 / 146 |
| 2, each with a CPU-bound process | closed | 34 / 153 | 345 / 9,455 | 3,963 / 4,104 | 29 / 95 |
| 2, each with a CPU-bound process | open | 145 / 5,057 | 4,200 / 11,927 | 4,629 / 7,815 | 209 / 6,437 |

- `pause` fails whenever CPUs are short: the loop that would produce the event waits for a time
  slice.
- `sched_yield` repairs that among loops, which hand the CPU to each other in about a microsecond.
  It fails beside a CPU-bound process, which keeps the CPU for a 4 ms tick at every yield, while a
  sleeping thread would preempt it.
- Option 4 is never much worse than the best of the others. It is the default.

Wrong guess: I planned to turn polling off on one core. Polling is 3.6 times faster there at
2,000/s, because the expensive part is not the context switch but waking a halted virtual CPU.

Options 2 and 3 were one-line variants of `EventLoop::SpinForEvents` and were not committed.
Option 1 is `IoOptions::polling = false`, which threads off the data path use.

## How long to spin

The first policy used only a moving average of the loop's idle periods: it spun for 3 ms if that was under
1 ms, for 150 us if under 5 ms, and otherwise not at all. That left a tail of milliseconds at light load
([light-load-latency.md](light-load-latency.md)), and longer limits would have let heartbeats keep an idle
server spinning. Since 607c8ec the loop spins for `poll_time` after a message with a payload, which
heartbeats and pings lack. The 1 ms rule remains, for a backup that only confirms reads.

The same commit changed option 4's suspension. A long yield counts only if the thread's context-switch count
changed, so time that the hypervisor takes does not. One preemption no longer suspends polling: the lost time
fills a bucket of 6 ms that drains at a sixteenth of real time.

The database mix (`t2`) on the reference profile, with 8 volumes and one client process that always polls.
Three alternating 1.5 s runs on 14 reserved cores of a busy machine. Small writes, in us:

| Servers | 6,000/s: p50 | p99 | Cores | 200/s: p50 | p99 (300 samples) | Cores |
| --- | --- | --- | --- | --- | --- | --- |
| 3 shards, sleep | 561, 475, 586 | 3,129, 1,507, 11,010 | 3.7 | 705, 610, 864 | 1,081, 938, 2,687 | 0.4 |
| 3 shards, poll 3 ms | 255, 245, 238 | 651, 668, 520 | 9.0 | 426, 369, 403 | 770, 631, 725 | 3.1 |
| **3 shards, poll 100 ms** | 254, 257, 256 | 578, 655, 991 | 9.0 | 344, 332, 319 | 528, 561, 477 | 9.0 |
| 1 shard, poll 100 ms | 293, 266, 338 | 762, 926, 1,114 | 3.0 | 293, 253, 410 | 457, 373, 836 | 3.0 |

Polling halves the p50 and cuts the p99 by more, at any load. The default is 100 ms, because the p99 is the
number that matters most and a chunkserver has its cores to itself. The price is plain: at 200 writes/s the
servers occupy nine cores to do the work of 0.4. `poll_time = "3ms"` gives two thirds of that back for 70 us
at the p50, and for the risk of the 2.7 ms wake-up when the host is busy. Eight seconds after a load, three
servers of four shards made no `sched_yield` call and used 0.7% of a core each.

The default stays at up to four shards. One shard has the lowest latency at light load, probably because its
caches stay warm, but a higher p99 at the fleet's rate and a fraction of the peak.

### Few cores

The whole cluster and the load generator on the same cores, one shard a server. p50 / p99 in us of two single
runs. Differences under a factor of two are noise:

| Cores | Load | Sleep | Poll |
| --- | --- | --- | --- |
| 1 | Depth 1 | 172 / 1,065; 342 / 2,195 | 319 / 2,769; 330 / 2,671 |
| 1 | 1,000/s | 1,458 / 9,568; 979 / 7,406 | 958 / 7,602; 1,597 / 13,107 |
| 2 | Depth 1 | 395 / 1,933; 410 / 1,483 | 365 / 2,376; 227 / 1,368 |
| 2 | 1,000/s | 606 / 2,736; 909 / 4,047 | 528 / 2,736; 610 / 3,146 |

Polling neither helps nor harms much there. `cleat dev` turns it off when shards outnumber cores. Beside a
CPU-bound process on each of two cores, a polling round trip had a p99 of 62 us in one run and of 3.9 and
4.9 ms in two others, against 62 to 100 us sleeping. I suspect that the two loops then sit on different
cores, where each must preempt that process.

### Failed attempts to spin less

- **All shards of a server on one core at light load**, so that one core spins and not four. Emulated by
  pinning: 2.7 cores instead of 9.1, but at 6,000/s a p50 / p99 of 256 / 2,638 us against 102 / 270, and twice
  the p50 at depth 1. Each event waits for a round of yields, and for the other shards' work.
- **One spinning thread for each CPU**: sleep when three of the last eight yields ran another thread. Depth 1
  gave 253 us against 330 on one core, and 287 against 227 on two. With 21 threads on 14 cores, T2's p99 was
  22 and 15 ms against 97 and 9. No gain could be shown, so it was not committed.
- **64 `pause` instructions between yields**, to leave more of the core to a sibling hyperthread: a depth-1 p50
  of 103 and 137 us against 87 and 126.

### Timers and cost

The loop also spins to a timer that is less than 150 us away. That makes injected latency accurate: with
`--disk-latency 50us`, a 16 KiB write (58 us injected, 4 us real) takes 63 us polling and 113 us
sleeping.

The cost is CPU: a loop with traffic occupies its core (990 us of CPU for each
round trip at 2,000/s, against 157 us sleeping). At peak load the loop is never idle, so CPU for
each request is the same. `sched_yield` does not help under a cgroup CPU quota, which spinning
consumes, so nothing spins under a quota of less than four cores (4cafb53).

## Readiness instead of `IORING_OP_RECV`

Sockets use a multishot poll and plain `recv` and `send`. Multishot receive would save one system
call in about 5 us of TCP work, but it needs a buffer pool, cancellation for backpressure, and has
no bound on what the kernel copies in one iteration. With readiness, all connections share one
receive buffer that stays in cache, and a bulk frame advances by one 63 KiB slice at a time. I did
not build the other design. Beside four concurrent 512 KiB messages (2.6 GiB/s), a 4 KiB round trip
has a p99 of 150 us.

### Measured later

A test without Cleat's code: two pinned, spinning threads exchange one request and one 64-byte response on each of one or four loopback connections.
The median round in µs, in three alternating runs:

| Connections, request | Readiness, `recv`, `send` | Multishot receive | Sends in one submission | Both |
| --- | --- | --- | --- | --- |
| 1, 100 B | 12.6, 12.0, 12.8 | 12.4, 11.8, 12.2 | 12.4, 12.8, 12.9 | 12.3, 12.9, 12.2 |
| 1, 16 KiB | 16.7, 16.3, 15.3 | 16.4, 16.0, 15.9 | 16.6, 17.5, 15.7 | 16.7, 15.7, 16.3 |
| 4, 100 B | 38.7, 42.5, 42.2 | 43.8, 41.9, 42.3 | 40.4, 40.8, 42.1 | 42.0, 39.2, 42.1 |
| 4, 16 KiB | 52.6, 50.0, 50.3 | 49.2, 51.8, 50.9 | 53.3, 51.4, 50.3 | 51.9, 53.5, 50.8 |

Fewer system calls gain nothing. A TCP segment costs about 5 µs however it is submitted, so only fewer messages help. Readiness stays.

## Coalescing wake-ups while CPU is short

Commit 255419f9 kept a loop's wake-ups apart by twice its mean wait for a CPU, up to 1 ms, once that wait exceeded 100 µs. Commit 844d421c removed it.
The whole cluster ran on two cores of a busy VM, under the mix on four volumes and tmpfs, in alternating runs of 3 s:

| Offered | Without | With |
| --- | --- | --- |
| 3,000/s: commit p50, ms | 1.8, 0.71, 1.1 | 3.4, 0.44, 1.7 |
| 3,000/s: servers' cores | 1.1, 1.2, 1.2 | 1.1, 1.2, 1.2 |
| 9,000/s: completed writes/s | 5,200, 6,698, 6,013, 5,472 | 3,792, 7,740, 6,653, 6,598 |

It saved no CPU below the limit, and mostly raised the latency there: a thread that waits for a CPU already finds a batch. Under overload it was ahead in three
of four pairs, by less than the runs differ. A factor of six was no better. It was not tried where a packet costs tens of microseconds, as through a tunnel.
