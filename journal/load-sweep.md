# A sweep for lasting slowdowns

**Choice: run the production cluster on simulated machines of finite capacity, and compare it with bounds that follow from that
capacity.** It found five faults that are fixed, and five that are not.

## Problem

The slowdowns of 9f2d265 each needed a certain rate, neighbor and event. Benchmarks cover few such combinations, and noise hides the
result. The simulator gave threads and links unlimited capacity, so no queue formed there.

## The model

Each thread runs the event loop's stages with the production `SliceQueue`, and is charged for messages, system calls and bytes.
Connections take turns on each machine's two links, and a disk serves in order. All of it is off for the fault seeds.

One resource is ten times slower than the others, so a seed costs about 6 s of CPU. That is a tenth of a real shard, while the
scheduler's constants keep their size: a bulk write takes 5 ms of the slow disk, and eight of them nearly the window's whole 50 ms.
Faster disks should meet the limits below less often, which was not measured.

## Fixed

| Finding | Cause and fix |
| --- | --- |
| With a round trip of 100 ms, 719 pages/s fell ever further behind | The window took the path for a queue. Its target now also follows the latency of the chunk's last foreground requests |
| On a saturated thread a light volume's p99 was 77 to 118 ms, against a bound of 44 | Slices got a third of a thread only if an iteration took under 2 ms, as the foreground's lead was cut off there. The limit is now 50 ms |
| A replica never caught up beside saturating foreground work | The same, and repair had weight 1 against 8. It now has 8 |
| A volume with eight readers got up to eight times the thread time of one with one | Slices took turns by connection. They now do by volume |
| Beside bulk writes on a saturated disk, a backlog's window shrank although the queue was not its own | The reported disk latency omitted the log's wait for its turn, and now includes it. Seed 11's median had stayed at 60 ms after a pause |

The last fix has no mutation of its own, and was not measured alone. Nor has the weight of repair: at weight 1, seed 57 needs 18 s or
more to catch up, which violates its bound only in some executions.

## The path's latency

A window cannot tell a long path from a queue that others keep full, except by a measurement that its own backlog does not affect.

| Option | Result |
| --- | --- |
| A live round trip on the foreground connection | Not built. Behind a shared buffer it includes the window's own queue, and the target diverges |
| The latency of every foreground request | The last request of a burst measures the first fifteen. `BacklogOnASlowNetworkWaitsInTheClient` had 20 requests in flight |
| That of requests with few before them, added to the 50 ms | A new slowdown: after a burst, 709 pages/s never drained beside a flood (seed 152). Targets that differ by 3 ms divide a shared queue very unequally |
| **The same, but without effect below 25 ms** | Chosen. A flood has no foreground request, so it misses a later change of the path |

## Not fixed

Four volumes with 12 writes each saturate a disk with foreground work. Checkpoints get only the share of their queue depth, the cache
overflows and the log fills. A light volume then enters the backlog class, where its latency is above any target, and its window
falls to one request: 9 of 200 writes/s in seed 59.

| Attempt | Light volume's p99 in seed 59, before and after the disturbance |
| --- | --- |
| None | 811 ms; it never recovers |
| The priority budget shrinks as the log's second half fills | 206 ms; it never recovers |
| The disk's queue deepens by 9 ms for each interval that checkpoints are late | 58 and 98 ms. But after slow disks beside a flood (seed 38), the median then stayed at 42 ms instead of about 5 |
| The disk's target is four times its idle latency while they are late | The steady volume never recovers, and seed 53 had two failovers |

None was kept. The cure is probably to put foreground writes into the disk's fair queue once they saturate it.
[K24](bugs/k24-light-volume-starves.md) later confirmed that.

Seed 152 confirms the weakness that [scheduler.md](scheduler.md) predicts. After a burst, 709 pages/s share a link's backlog connection
with a flood. At its 50 ms they have 35 pages in progress, and never return to the foreground. The other limits are
in [src/scheduling/README.md](../src/scheduling/README.md). That of reads has a simple cause: their reported disk latency includes their own queue.

## Wrong guesses

- I expected a bulk record to starve at the log's headroom. It was slowed, but got 3% of the capacity or more in each such case.
- I expected the disk window to need too long for a disk of 200 ms. With real processes, 1,000 pages/s had a mean of 884 ms in the first 4 s, and
  250 ms from then on.
- My first bounds omitted four terms, which failures pointed out: the share of a link that other connections take, the foreground's
  part in the disk's idle latency, the log's wait for its turn, and the reads of the log while a replica lags. Each was added as a
  formula, with no fitted factor. The last also halves the rate that S4 requires of a disk.
