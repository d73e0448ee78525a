# The tail at light load

## Problem

The p99 of a 16 KiB write was 0.4 ms at 6,000/s, but 2.3 ms at 3,000/s over four volumes. In T9, which is
idle for 50 ms between trials, 40 small writes took 3 to 5 ms, although they did not wait for the 20 ms
write.

## The cause: resuming a halted virtual CPU

A 30-line program without Cleat shows the same tail. One thread waits for a gap, writes to an eventfd and
spins; another blocks on the eventfd. The figures are from 14 reserved cores of a virtual machine whose
other 18 were compiling. p50 / p90 / p99 in µs, 120 to 1,000 samples each:

| Wake-up | Gap 0.1 ms | Gap 1 ms | Gap 5 ms |
| --- | --- | --- | --- |
| Of a thread on another, idle CPU | 75 / 728 / 2,880 | 118 / 1,675 / 3,069 | 224 / 2,623 / 2,862 |
| The same, and the waker blocks instead of spinning | 87 / 309 / 1,737 | 120 / 365 / 2,267 | 174 / 1,163 / 3,429 |
| Of a thread by its own timer | 46 / 115 / 703 | 91 / 291 / 1,900 | 158 / 421 / 1,399 |
| Of a thread on the waker's CPU (both pinned) | 5 / 11 / 27 | 13 / 23 / 44 | 28 / 40 / 49 |
| None: a spinning thread reads the clock | 0 / 0 / 40 | 0 / 0 / 45 | 0 / 0 / 318 |

The tail appears exactly when the target CPU was halted, whoever wakes it. The guest's scheduler is not
involved: the woken thread ran on the waker's CPU in under 1% of the unpinned samples. The values cluster at
2.7 to 2.9 ms, which suggests that the virtual CPU waits for a time slice of the host's scheduler; that
cannot be checked from the guest. A write passes five threads, so if all sleep, a tail of a few percent in
each is its p90.

At 6,000/s every loop saw events often enough to spin. At 3,000/s over four clients and twelve shards, many
did not. The earlier experiments (below) each turned *more* sleeping on, so none could remove the tail.

## A second cause: polling switched itself off

On a busy host the old code was far worse: a p50 of 1.6 ms at depth 1, against 0.135 ms on an idle one. A
loop took any gap of 500 µs in its spinning for a competing thread, although the hypervisor had caused it,
and went to sleep. Slow wake-ups then raised its mean idle time above the threshold for spinning, so it
stayed asleep.

## The fix

Commit 607c8ec: a loop spins for 100 ms after it last sent or received a payload, and a gap counts as a
preemption only if the thread's context-switch count changed. [event-loop-waiting.md](event-loop-waiting.md)
has the policy and its cost. Single runs on the busy host, p50 / p99 in ms. The second row's generator spins
(`--spin 100ms`), since its own timer has the same tail:

| | Depth 1 | 6,000/s | Light load | T9 |
| --- | --- | --- | --- | --- |
| Before | 1.61 / 5.3 | 1.87 / 12.2 | 2.20 / 8.2 (3,000/s, four clients) | 4.7 / 12.5 |
| After | 0.13 / 0.47 | 0.15 / 7.2 | 0.20 / 0.44 (1,000/s, one client) | 1.9 / 4.9 |
| And without page faults ([roofline.md](roofline.md)) | 0.095 / 0.20 | 0.10 / 0.27 | 0.14 / 0.30 | 1.7 / 2.3 |

What remains of T9 is CPU work on one shard, which [roofline.md](roofline.md) traces.

## Wrong guesses

All figures are from an idle 32-core machine on tmpfs: p50 / p99 in ms, medians of six 2 s runs of
`cleat bench --workload t9` and `--workload t1 --rate 3000`.

**A spinning thread keeps the CPU from the thread that it woke, for one 4 ms scheduler tick.** The
library's completion wait and the load generator both spin without yielding. But the delay remains with
the servers' polling off, and with the generator's off (the library's own wait was not turned off):

| Commit 40dd99e | T9, small writes | 3,000/s | 3,000/s, `--spin 0` | Depth 1 write | Depth 1 read |
| --- | --- | --- | --- | --- | --- |
| Default | 3.3 / 8.5 | 0.34 / 2.4 | 0.41 / 2.2 | 0.15 / 0.32 | 0.09 / 0.22 |
| `--polling=false` | 3.4 / 6.2 | 0.51 / 3.1 | 0.63 / 2.8 | 0.33 / 0.74 | 0.17 / 0.36 |
| `--shards 1` | 3.3 / 7.2 | 0.33 / 2.5 | 0.38 / 2.0 | 0.12 / 0.29 | 0.08 / 0.15 |
| `--plaintext` | | | | 0.14 / 0.37 | 0.08 / 0.18 |
| `--read-on-lease-alone` | | | | | 0.12 / 0.27 |

**BBR paces a connection that has been idle.** In a network namespace with each algorithm:

| Commit 454471f | T9, small writes | 3,000/s |
| --- | --- | --- |
| BBR | 3.5 / 5.8 | 0.32 / 1.6 |
| Reno | 3.2 / 5.2 | 0.32 / 2.2 |

**The guest's scheduler packs a woken thread onto a CPU where another spins.** The kernel has a
`sched_vcpu_pack` setting, but the program above shows no packing.

**A short scheduler slice for the woken thread** (`sched_setattr`, 100 µs) changed nothing, for the same
reason: p90 2,623 µs against 2,639.
