# Isolating volumes from a flood

## Problem

The database mix (T2) beside one volume that writes 16 KiB at depth 256 and 1 MiB at depth 16 had a small-write
p99 of 0.3 to 2.5 s. Nothing bounded the flood's share of the event loops, connections and logs. Once a commit takes
over 1.2 ms, the busiest volume's commit stream (833 a second, one at a time) also queues without limit.

All figures are from the reference profile with two shards a server, 512 MiB logs unless stated, and runs of 1.5 s, on 14 reserved cores
of a machine that was otherwise busy.

## Options

| Option | Verdict |
| --- | --- |
| Fair queueing in each shard | Not built. Receiving and decrypting come before any queue, and appends of all volumes share a connection. The backlog must stay at the primary |
| A small fixed window | Not built. Two requests per round trip are 6,000 a second here and 200 on a 10 ms path |
| A fixed rate for each volume | Not built. It wastes an idle machine |
| A window that shrinks on a signal from any replica | Chosen (aaf2710). [docs/isolation.md](../docs/isolation.md) has its rules |

## Result

Three alternating runs, after 3 s of flood. "No window" is an earlier build with the window set to 1 GB.

| | T2 alone | No window | Window |
| --- | --- | --- | --- |
| Small writes, p50, ms | 0.26, 0.31, 0.28 | 2.3, 1.5, 5.8 | 0.50, 0.40, 0.44 |
| p99, ms | 0.58, 0.78, 0.77 | 1,594, 646, 2,517 | 533, 1.8, 4.6 |
| p99 from submission, ms | 0.49, 0.66, 0.62 | 105, 216, 150 | 5.1, 1.5, 1.8 |
| Reads, p99, ms | 0.46, 0.66, 0.54 | 27, 14, 15 | 6.3, 1.7, 2.0 |
| The flood's pages, thousands/s | | 18.9, 11.8, 13.9 | 15.1, 17.7, 15.3 |
| The flood's 1 MiB writes/s | | 294, 253, 277 | 144, 120, 131 |

**The target of 1 ms is missed here.** In the first run the commit stream fell behind; the cause is not known.
The flood's client and the checkpoint workers compete with six polling shards for the 14 cores, which no window
prevents. The constants were not tuned on an idle machine. A flood's first half second is not slowed: runs that
began to measure about 1.3 s into a flood still had a p99 of 54 to 630 ms.

## What failed

1. **A write that waits for a dependency kept its permit.** The dependency could be queued behind it, so an
   overloaded cluster moved only when permits timed out, and a 2 s run did not end in 20 s. It now gives up the permit.
2. **Equals throttled each other.** Of four overloaded volumes, the one that was starved for a moment looked like a
   light neighbor. A neighbor must now have no backlog, which each append tells the backup.
3. **Busy volumes were trapped.** With blame for "above the mean" and a backlog after 60 ms, one stall made T2's
   busiest volumes floods, and their reduced window kept the backlog: they waited 1.6 s. On separate machines, where
   jitter always looks like delay, volumes of 400 to 800 writes/s stalled for 10 to 30 s. 3339518 gives each
   queue its own window, requires 500 ms, and never blames under 4,000 requests/s on a shard. The price is that a flood
   on a slow disk is not isolated.
4. **The smallest window may still fill the log**, so a nearly full log pauses deep queues. I added this for
   stalls that 3 may explain as well, and did not measure it alone. At first a slow third replica could pause any busy volume.

## Overload

Offered more than the peak, requests waited at the primary for longer than the client's 500 ms resend delay. The window
and an 8 MiB limit in the client, down from 32 MiB (f4b512a), were measured together, once, in the memory profile with one shard:

| | Closed loop, writes/s | Offered 60,000/s | Ratio |
| --- | --- | --- | --- |
| An earlier build without either | 20,400 | 12,100 | 59% |
| With both | 25,800 | 18,400 | 71% |

The window alone, with two shards, raised that ratio from 65% to 88% in one run. Overload still costs throughput. The
overloaded load generator shares these cores, and its part is not known.
