# Group commit: larger batches, or more writes in progress

**Choice: up to 8 small batches of at most 160 KiB, with no delay, as before.** The measurements reject
many small writes, and do not separate the other settings.

## Problem

A record that arrives during a log write can wait and join the next batch, or start a write of its own.
Waiting adds up to one write's latency. Not waiting adds a disk request and a flush. No setting uses a timer:
a batch is whatever arrived before a write could start.

The designs differ only in `kMaxSmallWrites` (`log.cc`) and `group_commit_bytes` (`log_limits.h`), so the
losers have no commits.

## Measurements

One cluster for each setting, with 128 MiB logs, and alternating 1 s runs of `cleat bench` with 16 KiB
writes. The figures come from 14 reserved cores of a machine that was otherwise busy, whose other work
shared the disk and doubled its latency.

| Writes in progress; largest batch | 1; 2 MiB | 2; 496 KiB | **8; 160 KiB** | 32; one record |
| --- | --- | --- | --- | --- |
| *Disk, two shards* | | | | |
| 6,000/s: p50, ms | 1.0, 1.3, 1.1 | 0.84, 1.2, 1.5 | 1.3, 1.8, 1.5 | 1.4, 1.1, 1.1 |
| 6,000/s: p99, ms | 3.6, 5.2, 6.2 | 11, 12, 8.0 | 5.9, 11, 8.5 | 9.8, 6.8, 19 |
| The same in an earlier series, all with 160 KiB | 49, 5.1, 5.9 | 11, 5.2, 1.9 | 8.1, 7.5, 7.4 | 3.9, 3.5, 4.7 |
| 6,000/s: disk requests for each replica write, flushes included | 1.8 | 2.1 | 2.5 | 2.8 |
| Peak, thousands/s | 13.4, 12.0, 14.8 | 15.0, 16.4, 9.8 | 13.6, 14.8, 16.2 | 10.3, 9.6, 12.6 |
| Peak: disk requests for each replica write | 0.9 | 0.9 | 1.1 | 2.1 |
| *Reference profile, three shards* | | | | |
| 6,000/s: p50, ms | 0.28, 0.26, 0.27 | 0.28, 0.29, 0.28 | 0.32, 0.29, 0.27 | 0.30, 0.29, 0.26 |
| 6,000/s: p99, ms | 0.47, 0.47, 0.57 | 1.5, 0.47, 0.44 | 1.5, 1.2, 0.46 | 0.54, 0.57, 0.41 |
| Peak, thousands/s | 54, 53, 62 | 45, 56, 53 | 62, 47, 56 | 54, 44, 48 |
| Peak: p99, ms | 17, 16, 8.9 | 33, 18, 20 | 7.2, 11, 7.5 | 10, 10, 9.4 |

## Reading

- Without batching, the peak on disk is 30% lower.
- I expected one write in progress to be clearly worse at 6,000/s. It was not. At 2,000 records/s for each
  shard and a 60 us write, only one record in eight finds a write in progress. On the disk, concurrent writes
  wait for the same serialized flushes anyway.
- The two series on disk rank the settings in opposite orders, so those p99 differences are noise.

Eight stays because nothing beat it repeatably, it had the lowest p99 at peak on the reference profile, and
one slow write does not delay the records behind it. On a disk that is limited by requests, one or two
would save 15 to 30% of them. That deserves a measurement on an idle disk.
