# Deferring the third replica's log write

**Not adopted.** Commit 7fd2e77c is the prototype, and fd118baf removes it. No gain in the commit p99 was resolved on a disk, and the
median on the reference profile rose by more than half.

## Problem

A commit needs two of its three log writes. If the third joined another write of its disk, a third of the flushes would go. In a bare model
of three stores on one disk, that took the p99 at 6,000 writes/s from 0.78–0.95 ms to 0.60–1.2, and changed nothing at 2,000/s.

## Design

| Option | Verdict |
| --- | --- |
| The primary holds one backup's appends for up to 2 ms | Not built. With 24 peers, a connection has about 80 appends a second, so nothing would join |
| The backup holds them | Built. The record joins the next log write of any chunk that a commit waits for, or is written after 2 ms. Its status waits for up to 2 ms too, and shares a packet |

The primary marks one backup's append of each foreground record, while both backups are in sync. If a record is uncommitted after 1.5 times the
shard's mean commit latency, it sends `kExpedite`, and that backup writes and answers at once.

## Model

A commit now takes the median of three times. With a deferral it takes the larger of two, until the timeout. In 200,000 draws of log-normal disk
and network times, with no gain from the saved flushes, p50 / p99 in µs:

| Disk; round trip | Three writes | Deferred | Expedited |
| --- | --- | --- | --- |
| 70 µs; 110 µs | 160 / 272 | 187 / 372 | 6% |
| 300 µs, independent disks; 60 µs | 346 / 702 | 432 / 1,034 | 11% |
| The same, with 90% of the variance shared, as on one disk | 347 / 980 | 375 / 1,078 | 12% |

So fewer flushes must make a shared disk 10% faster, and separate disks a third faster, only to break even.

## Measurements

The database mix of `bench/compare.py` on an otherwise idle VM of 32 cores. A shared file switched the variants in one cluster, for runs of 2 s.
Commit latencies in ms: the median p50, and each p99.

| Profile and rate | Three writes | Deferred | Only the status deferred |
| --- | --- | --- | --- |
| Disk, 2,000/s | 0.50; 1.18, 1.23, 1.37, 1.37, 1.49 | 0.50; 1.24, 1.25, 1.38, 1.41, 1.58 | |
| Disk, 6,000/s | 0.91; 2.6, 2.9, 3.1, 3.2, 9.0 | 0.86; 2.8, 2.8, 3.4, 3.8, 3.8 | |
| Reference, 6,000/s, while the host took CPU time | 0.44; 3.8, 5.0, 6.1 | 0.70; 5.8, 13, 16 | 0.52; 4.2, 5.8, 7.3 |

The servers sent 12.0, 10.7 and 11.7 packets for each write and its reads in the last row. On the disk, the deferral saved at most 0.2.

Wrong guess: that deferring only the second backup's status would be free. That status is what hides a pause of the other backup's thread.
