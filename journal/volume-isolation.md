# Isolating volumes from a flood

This design was replaced; see [scheduler.md](scheduler.md).

## Problem

The database mix (T2) beside one volume that writes 16 KiB at depth 256 and 1 MiB at depth 16 had a small-write
p99 of 0.3 to 2.5 s. Nothing bounded the flood's share of the event loops, connections and logs. Once a commit takes
over 1.2 ms, the busiest volume's commit stream (833 a second, one at a time) also queues without limit.

## The first design: an adaptive window

The figures in this part are from the reference profile with two shards a server, 512 MiB logs unless stated, and runs of 1.5 s, on 14 reserved cores
of a machine that was otherwise busy.

### Options

| Option | Verdict |
| --- | --- |
| Fair queueing in each shard | Not built. Receiving and decrypting come before any queue, and appends of all volumes share a connection. The backlog must stay at the primary |
| A small fixed window | Not built. Two requests per round trip are 6,000 a second here and 200 on a 10 ms path |
| A fixed rate for each volume | Not built. It wastes an idle machine |
| A window that shrinks on a signal from any replica | Built (aaf2710), and replaced by [pacing](#the-second-design-pacing) in 4bb3ec8 |

### Result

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

### What failed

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

## The second design: pacing

On the idle machine, T11 beside a flood was 294 ms with that window, and 74 ms without it. The figures in this part are
from the reference profile and runs of 2.2 s, on 14 reserved cores of a machine that was otherwise busy.

### Where the neighbors waited

A build that logged every neighbor's request over 1 ms, with its time before and after admission, showed:

- **No neighbor waited for a window** (at most 85 µs), and none was refused. I had suspected wrong blame, or a full log.
- The flood was blamed in most samples, and its pages waited 30 to 110 ms for admission. Yet it kept 9,400 pages/s and
  286 MiB/s of bulk writes on two shards a server, and the neighbors' slow requests took 1.3 to 2.7 ms *after* admission.
- One request in flight is no limit when it takes 0.3 ms: each event loop serves three primaries' windows, with two
  queues each, and their checkpoints. And a closed loop piles up on one shard, so the other shards saw no backlog.
- The 294 ms were the commit stream's own queue, which grows without limit above 1.2 ms a write. From submission, the p99 was 7 ms.

So T11 is a cliff, and two builds on either side of it differ by a factor of 100 by chance.

### What rate is harmless

Twelve polling shards do not fit in 14 cores. This model has the same load on each shard as T11: one shard a server, three
volumes at 1,500 writes/s, and a flood on three chunks. One run each; alone, the p99 was 0.53 and 0.65 ms.

| Flood, for each primary | 2,000 pages/s | 1,000 pages/s | 28 MiB/s in 1 MiB writes |
| --- | --- | --- | --- |
| Neighbors' p99, ms | 1.12 | 0.87 | 0.64 |

| Option | Verdict |
| --- | --- |
| A token bucket for every volume that has a neighbor | Not built. T4's busiest volume needs several times the rate that T11 tolerates |
| Strict priority in the event loop | Not built. A write visits a loop five times, and would wait for a slice at each; connections and logs would need priorities too |
| A rate that follows the neighbors' latency | Not built. Their log latency is above any usable threshold even without a flood, so it would stay at its minimum |
| **A fixed rate for a queue that does not drain** | Chosen (4bb3ec8, 109d10c). [src/scheduling/README.md](../src/scheduling/README.md) has the rules |

### Result

| Same model | Adaptive window | Pacing |
| --- | --- | --- |
| Small writes' p99, ms | 380, 5.7, 15.3, 7.9 | 0.67, 0.48, 0.67, 1.43 |
| The flood's pages/s | 8,300, 8,900, 9,600, 7,500 | 3,800, 3,900, 3,800, 4,000 |
| Its bulk MiB/s | 110, 49, 81, 51 | 125, 120, 121, 115 |

Alone, the p99 was 0.42 to 0.83 ms in these minutes. Only the last pair alternated, and the builds differ in other changes too.
A build that logged each paced request had none in T4 at 40,000 writes/s, and in T6 with two or four volumes only
in the first 0.4 s after the prefill.

**The cost:** beside busy neighbors a deep queue gets 32 MiB/s for each shard, although the machine could give it more.

### What failed

1. **The client's congestion window hid a bulk flood.** It let one request through at a time, so the queue seemed to drain:
   314 MiB/s instead of 94. Requests now carry the client's backlog.
2. **The socket hid a flood of pages**, as far as I can tell. Once saturated shards read clients less often, the flood ran at 14,000 to 17,000
   pages/s, with a p99 of 0.4 to 1.9 s. Counting the client's backlog for pages too cured it (109d10c).
3. **Reports expired during a long pause**, so large requests escaped. A pause now uses the reports from before it.
4. A sweep on all 32 cores was useless: T2 alone had a p99 of 113 and 212 ms then.

## One slow disk

T11 with one disk at 50 ms was 7 ms. The suite restarts two of the three servers, so that the slow one has primaries, and then
measures for 2.2 s. With two shards, at 3,000 or 4,000 writes/s:

| Run | Small writes' p99, ms |
| --- | --- |
| The first after the restarts, 1 or 2.2 s | 12 to 26 in eight runs |
| Later ones, of 6 s | 0.58, 1.07 |
| Later ones, of 1 or 2.2 s | 0.46 to 1.3 in most; 2.3 to 23 in about one of four |
| A healthy cluster's first second | 0.59 to 24 |

**The stalls are first touches of the heap's huge pages.** Stack samples within event loop iterations of over 1.5 ms put 12 of the
16 longest (15 to 40 ms) in the kernel's `init_pages_in_batches`, mostly under `Buffer::Allocate`; the other four were not running. A restarted server's heap is new, and
the slow replica's backlog makes all heaps grow for longer. With `MIMALLOC_LARGE_OS_PAGES=0`, five of six runs had a p99 of 0.65 to 1.13 ms,
and the median latency was about 50 µs higher. In the sixth, the first, pages took 38 ms while reads took 0.6; that was not traced.

- **Wrong guess: the handovers.** The slow node's 40 primaries move within those seconds, but a run that contained all of them had 0.98 ms without huge pages.
- **No gain: log writes of 480 KiB instead of 160 on a slow disk.** First runs had 25 and 21 ms, against 12 and 26. It was not kept.

This is not fixed. A heap that is touched at start would avoid it, at the cost of that memory in every idle server.

## On idle machines

T11's p99 in ms, alternating, from cf11e49 to e32317b. Beside the flood: 233, 231 and 135 before, and 0.79, 0.92 and 0.70 after.
With one slow disk: 22.8, 7.3 and 0.77 before, and 0.93, 0.84 and 0.69 after.

That looked like the end of it. Six later runs, on hosts that withheld the vCPUs for 4 to 108 s a run, gave 3,670, 3,200, 1.07, 3,825,
0.99 and 156 ms with the slow disk, where the baseline had at most 23. **This is open.**

It is the first design's trap again. Three runs beside a CPU-bound build, with a count of pauses added, gave 4,194, 4,228 and 8.8 ms,
with 11,208, 10,992 and 56 requests paced as a flood's, and at most two pauses for log space. A volume that falls behind by 32 MiB counts as a flood.
If its ordinary rate on one shard is above the paced rate, it cannot drain before its next burst, 30 s later. Its commits and
reads wait too. An untried fix is to pace no queue below twice the rate that it had while it still drained.
