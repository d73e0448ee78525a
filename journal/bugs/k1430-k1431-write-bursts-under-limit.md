# K1430 and K1431: under a volume limit, a burst of writes starves another handle's read

**Found by** an independent test of [K1292's fix](k1292-readers-starve-limited-writer.md) (model-run), on real processes.

A client charges a write when it takes its turn. If many such writes reach a disk later and together, they exceed that disk's burst of 1 s.
The disk then admits a request only if its debt stays within the cost of the request that began the debt. The repeated small writes keep it there, so each costlier request is refused until the backlog has drained.

## K1430: writes that waited for an overlapping one (open)

**How it showed.** Under 1 MiB/s and 200 IOPS, a writer wrote 32 MiB, then 9 MiB, and then 14,000 times 4 KiB within those 9 MiB. A reader's 256 KiB took 28 s, and under 0.1 s before K1292's fix.

**Cause.** Since that fix, a write takes its turn before it waits for its dependencies, and nothing bounded how many had done so.

**A failed attempt (`86ea7dee`).** A turn expired after 0.5 s, and a write that became sendable later took a second one, in a queue with four times the share.
The original case then passed. So did one in which all writes go to one page during an outage of 30 s, where the read takes 21 s.

**K1461, its regression,** was found by an independent test of that fix (model-run). Under a busy limit of 4,000 IOPS, a writer sent 160 overlapping writes a second, and both backups paused once for 2 s.
Only 83 a second completed afterwards, so the latency grew without a bound: 21 s after 40 s. A write asked for its second turn only once its predecessor was sent, so the series advanced by one `dependent_budget_` in each round of all handles.

A database's log writes that way, so K1461 is worse than K1430, and the attempt was undone. K1292's fix stays, because its bug needed no fault and no low limit.
A bound on the cost of the writes that are admitted and unsent was not tried.

**Tests.** `ReleaseOfHeldWritesDelaysNoReader` is expected to fail. `test_overlapping_series_falls_behind_after_short_stall` fails with the attempt.

## K1431: writes that were sent during an outage (open)

**How it shows.** Under 2 MiB/s and 200 IOPS, both backups were down for 30 s while a writer had a backlog of 4 KiB writes. Once the cluster was healthy, a read of 256 KiB took 39 s. It took 41 s before K1292's fix.

**Cause.** The client keeps sending writes to an unavailable chunk at the rate of the limit.

**Why it is open.** No fix was attempted. Two were considered:

| Option | Obstacle |
| --- | --- |
| The client holds new writes while the chunk's oldest is unanswered | Independent writes and discards must pass one that waits, as on a full disk |
| The disk refuses small requests in favour of a refused larger one | It keeps no record of refused requests, and small ones must keep passing the debt of a large one |

**Test.** `WritesFromAnOutageDelayNoReader` is expected to fail.
