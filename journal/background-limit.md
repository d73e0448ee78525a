# Background disk work follows the latency of commits

**Choice: checkpoints run at the log's smoothed rate, and background operations are short and few while a disk has commits** (`ccac30ef` to `60f7bb13`).
That ends the bursts of K310 and keeps the peak. An unlimited bulk writer beside commits loses 30 to 45% of its rate on a disk. The database mix on a disk gained
nothing certain, and misses its targets.

## Problem

Beside a steady bulk load, the disk's writes formed a sawtooth, and the commit p99.9 was 25 to 35 ms. There were three causes.

- Each append gave checkpoints credit, but at most 128 KiB of it was kept. So a record of 1 MiB paid for an eighth of its checkpoint. The checkpoint fell behind, and then lost its pacing.
- Without pacing, the disk's queue could be 10 ms long.
- Two operations of up to 520 KiB were always allowed. This disk serves one request at a time, and its flush takes about 0.75 µs for each KiB written since the last.

## Design

[The store's README](../src/store/README.md#disk-scheduling) has the rules. `CheckpointPacer` releases credit over 50 ms, at 1.25 to 3.25 times the log's cost.
`BackgroundLimit` sets the depth. A fixed depth of one had halved the peak, since small operations need a deep queue. So `FloodDetector` lifts the limit if the only
foreground writes belong to a flood of pages.

## Measurements on a disk

An idle VM of 32 cores, three chunkservers on one ext4 disk, default settings, 1 GiB of data. The parent is `f0e21fc5`, and the change `ccac30ef`. Runs took 3 to 7 s, and began only 8 s after
the prefill, so they include stalls of the host. Every run is listed, and there are too few to rank small differences. Latencies are p50 / p99 / p99.9 in ms.

| Load | Parent | Change |
| --- | --- | --- |
| 400 commits/s of 4 KiB through NBD, Poisson, beside 40 writes/s of 1 MiB | 0.72 / 48 / 63 | 0.57 / 2.4 / 5.6 |
| `t8`: the 4 KiB writer | 1.29 / 19.7 / 32; 1.18 / 19.9 / 51 | 0.58 / 3.0 / 5.7; 0.57 / 2.9 / 7.5 |
| `t8`: the 512 KiB writer, MiB/s | 270; 290 | 168; 139 |
| `t6`, writes/s | 12,900; 13,900 | 13,200; 11,700 |
| `database` at 2,000/s, commits | 0.64 / 9.7 / 14 | 0.65 / 81 / 130 |
| `database` at 6,000/s, commits | 1.51 / 5.9 / 8.1 | 1.18 / 7.0 / 11 |

The 81 ms came in the first seconds after the prefill, and its cause was not traced. Later, the same load's log writes had a p99 of 0.9 ms.

On a busy machine, `e086c5d` against `60f7bb13`, which differ in more than the store. Three alternating runs of 3 s:

| | Before | After |
| --- | --- | --- |
| `t6`, writes/s | 5,770, 5,780, 6,660 | 6,120, 6,980, 6,040 |
| `t8`: p99 of 4 KiB, ms | 53, 45, 44 | 4.7, 4.8, 3.0 |
| `t8`: bulk MiB/s | 125, 144, 147 | 88, 114, 96 |

### Variants

A throwaway build rotated them every second, four times, in one cluster on the idle VM. A cell is the median over 250 ms intervals of the small writes' p99, in ms.

| Variant | Mix, 2,000/s | Mix, 6,000/s | NBD beside 40 MiB/s |
| --- | --- | --- | --- |
| **As committed** | 1.30; again 1.20 | 4.07; again 4.17 | 1.86 |
| Operations of 64 KiB | 1.31 | 6.50 | 1.68 |
| Of 32 KiB | 1.36 | 5.52 | 2.04 |
| Of 64 KiB, with a pause of 0.4 ms after each | 1.16 | 3.48 | 1.43 |
| Wait up to 5 ms for a gap | 1.39 | 5.01 | |
| One partial foreground batch in flight; two | 1.38; 1.27 | 4.42; 4.31 | |
| A fixed depth: one operation, or two at 6,000/s | 1.35 | 4.26 | 1.72 |
| Ceiling: one flush for a bulk record | 1.63 | 4.06 | 1.73 |
| Ceiling: no syncs and no hole punches | 1.22 | 3.74 | |
| Ceiling: [bulk payloads are not logged](bulk-write-once.md) | 1.35 | 3.29 | |

The pause is the best, but its gain in the mix is near the noise, and it caps a store's background work at under 160 MiB/s. With a fixed depth of one, `t8` had a p99 of 1.0 ms at 112 MiB/s.

### What remains

Foreground log writes in the mix, by what any of the three stores had in flight when they began. Share, and p50 / p99 in ms:

| | 2,000/s | 6,000/s |
| --- | --- | --- |
| No background operation | 48%: 0.31 / 0.77 | 18%: 0.43 / 1.28 |
| Only small ones | 23%: 0.35 / 0.98 | 22%: 0.59 / 2.07 |
| A large one | 23%: 0.39 / 1.25 | 50%: 0.79 / 4.21 |
| The write itself has over 32 KiB | 3%: 0.45 / 0.96 | 7%: 0.97 / over 10 |

At 2,000/s, all of them together have a p99 of 0.94 ms, so background work adds under 0.2 ms. At 6,000/s the disk is saturated, and the limit rises to about 1 MiB.
Through NBD, the log's p99 was 0.81 ms of the 1.86.

## The store's CPU time

| Change | Effect |
| --- | --- |
| `RecordLog::StartAppend`; descriptors, cache links and completion state inline or pooled | A record allocates its two index objects, and needs no coroutine. A batch still has four pooled frames |
| No scheduler poll or state refresh for each record | `UpdatePace` scanned 64 checkpoints at each call, 1.5% of the thread |
| A small aligned payload is hashed at its append, with AVX | Its checkpoint does not read it |
| Each checkpoint of a round resumes in its own slice, and frees its extents in slices | Up to 64 had resumed inside one foreground request |
| `CachedRun`: a saturated shard has its large runs copied and hashed by a network thread | Starting a checkpoint's writes fell from 0.34 to 0.10 of the time in request handlers, in one profile each at 16,000/s |

`cleat-store-mix DIRECTORY --rate N --disk-latency-us 50` on tmpfs, 5 s, the three builds at once on separate cores. Commit p50 / p99 in µs. The machine was far busier in the second and third runs.

| | 6,000/s | 16,000/s |
| --- | --- | --- |
| Before | 78 / 272; 94 / 1,789; 84 / 422 | 100 / 521; 125 / 1,081; 162 / 2,686 |
| The first form of pacing and the limit | 76 / 246; 90 / 2,490; 81 / 387 | 95 / 402; 112 / 1,411; 127 / 1,946 |
| And the first four rows above | 74 / 222; 88 / 1,953; 80 / 366 | 88 / 316; 106 / 1,940; 114 / 13,338 |

Most of the remaining time is the first access to cold bytes: encoding the log, and verifying reads.

## What failed

- **A limit by latency alone.** On a busy thread, its own queue looks like a slow disk. The limit fell to one operation, and the median batch of the mix at 18,000/s took 143 ms, against 11 at a fixed 1 MiB. Waits for the thread now raise the limit.
  Without a bound, that took it to 14 MiB on tmpfs, for no more throughput than at 600 KiB.
- **Moving the heaviest volumes' foreground records to the backlog while checkpoints are overdue**, instead of queueing whole batches. It was meant to spare light volumes, but 7 of the load sweep's 21 seeds with a crowd failed, one with a median commit of 1 s.
- **Letting any small operation pass a large one.** Reads then lost their fairness between volumes. Only log writes may.
- **A separate depth of one or two for bulk log writes.** The commit p99 in `cleat-store-mix` did not change (228, 229 and 227 µs), and batches were slower.
- **Evicting the oldest payloads first.** After a replica had lagged, the cache evicted what waiting checkpoints were about to write, and the store stayed slow for seconds. Three of six such seeds of the sweep failed, and none since a checkpoint renews its payloads.

## Tests

`CommitLatencyTest` has both bulk loads on a simulated serial disk. An injected `bulk_write_latency` disables the splitting of transfers, since it delays only writes of 512 KiB.
