# A load generator of our own, and how it verifies

## Problem

The headline figure is a p99 under open-loop load, and every answer must be checked. fio does neither. A
rate-limited fio job waits for its outstanding requests before it sleeps, and times each from submission, so a
1 s freeze is one slow sample per job. Its verification cannot judge a read that races with an overlapping write,
which is what a reader of a commit log does all the time.

## Verification

| Option | Why not, or why |
| --- | --- |
| A shadow copy of the volume | 4 GiB of memory and a cold copy per write, and still nothing for writes in flight |
| A header with a version in each 4 KiB block | Cannot express a 513-byte rewrite at an odd offset |
| A checksum per write | Useless once a later write covers a part of it |
| **Bytes as a function of (write, offset), plus an extent map of write numbers** | Any sub-range can be regenerated. Chosen |

The first sketch gave each read a snapshot of the overlapping writes in flight, and added later writes to every
overlapping read. That scans all outstanding requests per request, which is quadratic exactly during a stall.
Instead each write remembers the extents that it replaced. A read walks back from the newest issued write until
it reaches one acknowledged before the read began. Without a race that is one lookup.

Two traps:

- A one-byte segment equals the wrong version once in 256 times. The atomicity check therefore uses only
  segments that match exactly one version; a test with 1 to 16-byte writes covers it.
- A volume that was benchmarked before has unknown contents. Skipping unknown bytes would make most reads of a
  short run unverified, so each run first writes or discards its working set, with new keys.

Limit: a volume's readers share the writer's process, because the model is in that process. They have their own
clients and connections, but readers on other machines need a recorded history and an offline check.

## Arrivals

There is no backlog queue. Each stream of each volume draws its next due time only when it submits, so a blocked
stream simply has a due time in the past. Memory is constant under any overload.

A commit log writes one record at a time. With Poisson arrivals that is a queue with one server, whose waiting
time is a property of the workload: at 800 commits/s and 0.25 ms each, one commit in five waits for its
predecessor. A real database would combine the waiting commits. The `database` preset does so, since otherwise a
single volume saturates at 1/latency. The `t2` preset does not, so that it sends 6,000 writes/s, and its
figures include that waiting. `service_time_us` shows the latency without it.

## The generator's own cost

Against a backend that completes at once, on a busy 32-core machine, one thread generates 633,000 writes of
16 KiB per second, model included. Its lateness at a Poisson 6,000/s depends on how early it stops sleeping:

| Spin before the due time | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| none (timer slack 1 ns) | 41 µs | 136 µs | 344 µs |
| 50 µs | 7 µs | 118 µs | 212 µs |
| 200 µs (chosen) | 3 µs | 35 µs | 137 µs |

Sleeping alone would use 40% of a 0.35 ms target. The cost of spinning is most of a core at that rate.

## The guard against overwriting data

A required `--force` flag would be typed by habit. A marker alone would refuse a new volume. The command accepts a
marker or an all-zero working set. The check uses a read-only handle, because merely opening a database's volume
for writing fences the database.

## Peers

Ceph and other peers are driven by fio, since `cleat bench` speaks only Cleat's API. The bias favors the peers:
their Poisson load is 60 jobs of depth 1 timed from submission, and their reads are not verified. Driving Cleat
with fio over NBD would be symmetric, but would measure the NBD server and lose the open loop.

The first version measured peak throughput only with four clients at depth 64. In a 3 s trial Vitastor then
wrote 15,300/s, half of its earlier figure with one client, but read 163,000/s, four times as much. One shape
would have flattered Cleat in one row or the other, so the table has both.

The generator now spins from 100 ms before a due time on a machine with 8 cores or more, and yields while it does.
With 200 µs, its own wake-ups put a tail into the samples at light load ([light-load-latency.md](light-load-latency.md)).

## A suite that fits in minutes

Every load used to prefill its working set and read it back, so a 3 s load took about 8 s, and the T4 sweeps alone had
up to 27 loads. Skipping the prefill would have left reads unverified. Instead `cleat-load` keeps the volumes' model
between loads: a 3.5 s load now takes 3.7 s. T4 bisects in 4 steps. That assumes that the p99 rises with the rate, and
one noisy step lowers the result, so the table shows the worst repeat too. Systems start and are prefilled concurrently.

The baseline is one more system in the same run. Its own `cleat bench` would have made the generator's changes look
like the product's, and stored figures would have come from another day's machine. Loading the old library into `cleat`
with `dlopen` was dropped untried, because both register the same Protocol Buffers schemas. So `cleat-load` is a separate
program that links only to `libcleat.so`.

A trap in T11: the slow disk is injected by restarting a chunkserver, which hands over all of its primaries. The
slow node would then have been only a backup, the easy case. Restarting a second node gives it primaries again.

## What the first runs taught

- On a machine with a load average of 145, T2's p99 was 1,359 ms; on an idle one, 0.88 ms. The generator's
  lateness (p99 8 ms against 0.04 ms) tells such a run apart, so it is a row of the table.
- We expected latency to rise with load. At 3,000 writes/s the p99 was 2.2 ms in all three repeats, and 0.4 ms
  at 6,000/s. The fleet's rate alone would have hidden that. The sweep's row counts only rates below the first
  failure, so it reads 0 although 24,000/s holds. The step is also the first of its sweep, and the generator
  spins without yielding, so an artifact is not ruled out; `--spin 0` and `--polling=false` are untried.
- Single 4 s runs on an idle machine gave T1 a p99.9 of 8.9 ms and 0.45 ms, and the four-client disk peak
  6,600/s, against 13,500 to 15,200/s in the later repeats. One run of this length decides nothing.
