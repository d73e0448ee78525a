# Catch-up: followers pull, and block copies run in rounds

## Problem

A replica can lack records for four reasons: a message was lost, it restarted, the primary changed,
or it is new. Each could have its own mechanism, and each mechanism is a way to diverge.

## Push or pull

With retransmission by the primary, the primary must know which records each follower holds, keep
payloads until the slowest has them, and pace itself to a log that it cannot see. With pulling, the
follower knows exactly what it lacks and how much log space it has. The primary keeps two numbers
for each follower and sends a probe when one is behind. One class, `LogSync`, then serves all four
cases, and also the new primary's own recovery.

The cost is latency after a loss: two or three polls of 10 ms. It shows only when the other backup
is also unavailable, because any two replicas commit. Only pulling was built.

A follower fetches only if its received prefix has not moved between two probes. Without that rule,
a follower that wakes from a pause sees the probe before the appends queued on the other connection,
and fetches all of them a second time.

## Keeping the source's log during a copy

The starting design has the source keep its log from the start of the copy. A shard's chunks share
512 MiB of log. A 10 GiB copy at 128 MiB/s takes 80 s, and one chunk written at 32 MiB/s produces
2.5 GiB in that time. So the promise cannot be kept without stalling the writers.

Instead retention is a hint that the store ignores when space is short. If the source has moved on
when a round ends, the follower runs another, of the blocks changed during the last. At first each
round was allowed twice the rate of the one before. Now only the first is limited; see
[below](#a-copy-to-a-slow-disk).

## What the model found

The first design of the copy had three faults, all found by the Spin model before the code ran
([protocol-model.md](protocol-model.md)).

1. Wrong guess: "`image_valid_at` is stable, so the store may checkpoint up to it". The seq is
   stable, but the replica's own record at that seq may be one that a later merge dropped, if the
   copy came before the start of the epoch. The store now never derives a stable seq by itself.
2. Checking the source's `started_epoch` is not enough. A source that has sealed a later epoch may
   already hold that epoch's blocks. It now answers only for exactly its sealed epoch.
3. The starting design's "a replica whose image is not whole is no image source" leaves a chunk
   stuck when the third replica dies. Such a replica now serves its blocks and passes on its
   `image_valid_at`.

## Learners have no state of their own

A learner is an ordinary replica with `started_epoch` 0 that is not in the primary's list of voters.
R2 already ignores such a log. Two details make this safe. A replica is created with
`sealed_epoch` set to the chunk's epoch and with a fresh replica ID, so a paused primary of an old
membership cannot count on a machine that left and came back. And a rolled-back replica can be
relabelled and keep its image, because an old checkpoint is still a correct checkpoint; it then
copies only what changed.

## The rate of later rounds

The doubled rate was at first reset by any successful fetch. With a 128 MiB log and 96 MB/s on one
chunk, on an overloaded machine, a follower had not caught up after 120 s. The suspected cause: it
fetched one batch after each round, lost the source's log again, and began the next round at the base
rate. The rate is now reset only when a fetch obtains all that was missing. Run again with a 128 MiB log,
6,000 writes/s and 5 s of absence (`bench/catch_up.py --keep-primary`), the follower was in sync after
6.9 s (one run). By then each later round also doubled its step, from 512 KiB up to 4 MiB.

## What limits a failover to a stale survivor

A chunk has one copy stream, which moved about 250 MB/s of scattered 16 KiB blocks. After 60 s of
absence at 6,000 writes/s, the stall was at most 10.2 s with the writes over six chunks, 12.0 s over
three, and at least 17.6 s with all of them on one.

`bench/catch_up.py` reproduces that in 17 s. The figures below come from 14 reserved cores of a machine
that was otherwise busy, on tmpfs. Each stall includes about 0.95 s of restart and failover.

**Wrong guess: that the single stream was the limit.** Three steps of about 4 MiB in flight (9ac409e)
changed the stall from 3.57 to 3.39 s, which is noise. Timers showed why. Copying 520 MiB of scattered
blocks, the receiver waited 17 ms for the source and 1,397 ms for its own store:

| Receiver's queue depth: writes, hole punches | Writes | Punches of the replaced slots |
| --- | --- | --- |
| 4, 1 | 596 ms | 731 ms |
| 64, 1 | 516 ms | 624 ms |
| 64, 64 (591 MiB) | 686 ms | 227 ms |

Each punch was a round trip to an io_uring worker thread. With both queues deep (c2d34a5), what remains
is about 1 ms for each MiB, in one worker that allocates tmpfs pages. Several sources would not help.

| Stall | Before | 9ac409e alone | Both |
| --- | --- | --- | --- |
| 820 MiB lacking, three alternating runs | 2.53, 2.98, 2.51 s | | 1.90, 2.07, 1.91 s |
| 468 MiB, 3 ms round trip and 50 us disk latency, one run | 4.79 s, but the replica lacked more | 3.51 s | 1.58 s |

Without the fixed part that is about 520 and 860 MiB/s. The middle column's own gain is thus not
established. It stays because of arithmetic: one 2 MiB step in each 3 ms round trip is at most 670 MiB/s,
before the source's disk and the transfer. It costs at most two discarded steps where a sparse range
turns dense. The landed write queue is limited to 1 MiB, which these runs did not have. On the landed code, the
outside check's 60 s absence with a 6 GiB working set in one chunk, about 3.9 GB changed, stalled for 6.2 s.

Two runs failed as measurements. With a 64 MiB log, a replica was still catching up on the prefill when
the fault came, so the benchmark now says so. A run with 8 punches at a time took 5.1 s, probably for
the same reason.

Rejected:

- Copying every block once many have changed, for longer runs and few punches. The whole 1,024 MiB took
  1,562 ms, against 1,414 ms for the 520 MiB that had changed, before c2d34a5.
- Overwriting in place, which needs no punch and no new page. Not built: a crash would tear blocks that an
  aborted copy never rewrites.
- Letting the stale replica vote with its log before its image is whole. Not built: it would remove the
  stall, but serve with one complete image, and the log, which cannot be checkpointed during a copy,
  would fill in 5 s at this write rate. It was built later, with overflow files: [partial-replicas.md](partial-replicas.md).

## A transfer that outlasts its timeout

A record can have 32 MiB and is fetched in one message. If that took over 1 s, the primary gave up its
epoch, and the next one began the same fetch again, for good (`overload_test.cc`). Fetching in pieces would
count each piece as progress, but does not help when the source's read or the local write is the slow
part. So the timeouts double after each stalled attempt instead. The cost was that a recovery whose source
then died held its epoch for up to 48 s; see [recovery-progress.md](recovery-progress.md#a-source-that-dies).

## A copy to a slow disk

A 16 MiB rebuild onto a 50 ms disk, under 700 small writes/s, had not finished after 140 s. A step of 512 KiB
cost seven disk round trips in series: a snapshot, the data, a sync, the table, a sync, the hole punches and
another snapshot. That copied about 1 MiB/s. The doubling of the rate and of the step did nothing for it: the rate
was never the limit, and any fetch of all of its 512 records reset both.

| Option | Outcome |
| --- | --- |
| Drop the second snapshot | Not built. It saves one round trip of seven |
| Larger steps | Not built. Each is one message and one checksum on the source's event loop, and a wrong prefetch wastes more |
| Keep one image update open, and stream into it | Not built. It needs the least memory, but `image_valid_at` must be durable before each step's data, and an update declares its table pages in advance |
| Group commit: an update takes the steps that arrived during the previous one | Built. It has no latency estimate and no mode, and a paced copy to a fast disk still writes one step at a time |

The same rebuild now takes 2 s (one run). With that, urgent and background copies have one step size, and the prefetch
depth grows only while the source keeps the receiver waiting. A batch is limited to 32 steps, so the fixed round trips
cap a 50 ms disk at about 90 MiB/s, by arithmetic.

Fetches had the same fault: 512 KiB for each round trip of the receiver's log is 10 MiB/s at 50 ms, so a follower could
lose the source's log again after each round. Their size now follows the two disks' latencies.

The doubling is replaced by one rule: `copy_rate` limits the first round only. Later rounds carry what an in-sync
replica would have received anyway. The cost is a burst at the disk's speed after a long first round.

Batching alone is not enough for a heavy load. A backup returned after 8 s with a 5 ms disk, under 6,000 writes/s of
16 KiB over 1 GiB, with a 64 MiB log, on a busy machine (one run each):

| | Rate of later rounds | In sync after |
| --- | --- | --- |
| Before | | Not within 40 s |
| Batches, with at most 64 writes or 1 MiB in flight | 30 to 120 MiB/s | Not within 40 s |
| Batches, with a queue depth that follows the disk's latency | About 350 MiB/s | 7.9 s |

At 12,000 writes/s, or 188 MiB/s, the last of these took 17 s and five rounds with the default log of 512 MiB. With the
64 MiB log it had not converged after 40 s, and status said so: the source must keep the records of one whole round,
and the rounds got no shorter than about a second.

Wrong guess: that a second round which is longer than the first shows a copy that is losing ground. That run warned while
it was converging, because the rate limit had stretched the first round. The comparison starts with the third.

The simulator's chunks fitted into one step, so no seed had batched anything. Seeds now draw the step size, and
46% of them write a batch.

## Rounds that outlast the source's log

The case that did not converge above, 12,000 writes/s with a 64 MiB log, needs no faster copy: the follower must log the new
records while it copies. A partial replica does exactly that, so a follower that begins a third round is now offered a floor
(P7), and the source checkpoints only through it. The first two rounds run without one, because a floor keeps the follower from
checkpointing, and a long first round would fill overflow files. A learner takes a floor too, which added 26,000 states to its model.

With a 5 ms disk and 1 GiB of data, after 5 s of absence, the follower was in sync after 8.8 and 8.7 s, in the third round.

The first tests of P7 passed without it. They now use a 40 ms disk, a 64 MiB log and 1,250 writes/s. A returning backup is in sync after 4.2 s
of simulated time and a rebuild after 6.8 s, and without P7 neither is within the tests' 10 and 15 s.

## What P7 does not end

Simulated rebuilds with an 8 MiB log, a disk of 8 to 40 ms and 1,000 to 2,500 writes/s of 16 KiB stayed unhealthy for 15 s, for two reasons.

**A log that is too small for the disk's latency.** A source keeps about a quarter of its log for a follower, and a floor needs it to
keep the records of two or three of the follower's disk round trips. 2 MiB are 125 ms at 1,000 writes/s and 50 ms at 2,500. With a 40 ms disk
at 1,000 writes/s, the source had checkpointed past the follower's prefix 106 ms after the offer. A backup that was in sync also needed
copies once its disk took 40 ms, from 250 writes/s. With a 64 MiB log, the 40 ms disk converges at 1,600 writes/s, and not within 10 s at 2,500.
The default log of 1 GiB keeps 6.5 s at 2,500 writes/s, by arithmetic.

**A voter that has not started the epoch.** A promoted learner must start the next epoch, and copies again if the source has checkpointed
the records that this needs. The offer was only in a probe, which a follower ignores until it has started. With an 8 ms disk at 2,500
writes/s it ran 28 rounds in 5 s, and never took a floor. A start message now carries the offer too, and that rebuild is healthy after 2.4 s.
With so small a log, the replica still falls behind again later.
