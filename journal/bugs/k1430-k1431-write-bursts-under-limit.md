# K1430 and K1431: under a volume limit, a burst of writes starves another handle's read

**Found by** an independent test of [K1292's fix](k1292-readers-starve-limited-writer.md) (model-run), on real processes.

A client charges a write when it takes its turn. If many such writes reach a disk later and together, they exceed that disk's burst of 1 s.
The disk then admits a request only if its debt stays within the cost of the request that began the debt. The repeated small writes keep it there, so each costlier request is refused until the backlog has drained.

## K1430: writes that waited for an overlapping one (fixed)

**How it showed.** Under 1 MiB/s and 200 IOPS, a writer wrote 32 MiB, then 9 MiB, and then 14,000 times 4 KiB within those 9 MiB. A reader's 256 KiB took 28 s, and under 0.1 s before K1292's fix.

**Cause.** Since that fix, a write takes its turn before it waits for its dependencies, and nothing bounded how many had done so.

**Fix.** A turn expires after 0.5 s. A write that becomes sendable later takes a second one. Those have their own queues, so a series of overlapping writes still does not wait behind later writes.
They have four times the share: with an equal one, the second turns of a series would never catch up with the first.

**Test.** `ReleaseOfHeldWritesDelaysNoReader` fails if turns do not expire. The original case passes on real processes. So does one in which all writes go to one page during an outage of 30 s, where the read had taken 21 s.

**Cost.** Such a write counts twice towards the limit. Nothing changes for a volume without a limit.

## K1431: writes that were sent during an outage (open)

**How it shows.** Under 2 MiB/s and 200 IOPS, both backups were down for 30 s while a writer had a backlog of 4 KiB writes. Once the cluster was healthy, a read of 256 KiB took 39 s. It took 41 s before K1292's fix.

**Cause.** The client keeps sending writes to an unavailable chunk at the rate of the limit. Those count as sent, so their turns do not expire.

**Why it is open.** No fix was attempted. Two were considered:

| Option | Obstacle |
| --- | --- |
| The client holds new writes while the chunk's oldest is unanswered | Independent writes and discards must pass one that waits, as on a full disk |
| The disk refuses small requests in favour of a refused larger one | It keeps no record of refused requests, and small ones must keep passing the debt of a large one |

**Test.** `WritesFromAnOutageDelayNoReader` is expected to fail.
