# Rolling restart

## Problem

A rolling restart under load should stall no write for more than 100 ms. SIGTERM already asked the controller to
move the primaries, but nothing had measured it. `bench/rolling_restart.py` restarts the controller leader and
then each of three chunkservers under open-loop writes of 16 KiB, and prints the longest latency from the due time.

The figures come from 14 reserved cores of a machine that was otherwise busy, with data on tmpfs and 6,000 writes/s
unless stated. Each is one run. The first two designs alternated in one binary; the last was measured after them.
The 72, 79 and 34 come from the first version of the tool, described below.

| Design | 400 chunks, ms | 3,000 chunks, ms | Four restarts with 3,000 chunks |
| --- | --- | --- | --- |
| All primaries at once | 72, 79, 48, 47 | 248, 173 | 4.5 s |
| 4 at a time in each shard (a8c2baa) | 34, 31, 46 | 110 | 14 s |
| 16 at a time | 43 | 98, 84, 82, 101 | 7 s |
| 8 at a time, and 32 requests to a commit (017330b) | 59, 99.5, 39 | 63, 70, 51 | 8 to 10 s |

With 12 chunks the original design already passed: 34 ms, and 46 ms at 20,000 writes/s. Restarting only the
controller leader gave 9 to 15 ms, as much as no restart. The run with 99.5 ms also had three times the usual p99; it
was not traced, and this machine's noise is as large as the differences in that column.

## Waves

A chunk stops serving when its primary releases it, and serves again after an etcd commit and four durable writes.
With every chunk in the same batch, each waited for all. Now a primary keeps serving until it has one of its
shard's turns, and the next epoch's assignment returns the turn. Stopping takes longer, so the limit for the
handover rose from 3 s to 8 s. At about 400 primaries a second, a chunkserver with more than about 3,000 reaches it, and
releases the rest at once.

Wrong guess: that smaller waves would keep helping. With 3,000 chunks, 4 and 16 both gave about 100 ms, while the
servers' own histograms stayed under 16 ms in nearly every phase. The time was between release and grant. The controller wrote
all 1,000 handover requests at once, and the first wave's grants queued behind them. It now writes 32 to a commit.

## One real disk: missed

With three chunkservers and etcd on one disk (400 chunks, 2,000 writes/s), the longest stall was 118 and 242 ms,
against 10 ms without restarts. The stage histograms of the two running chunkservers place it:

| Phase | Their slowest log write |
| --- | --- |
| Handover and exit | Under 16 ms |
| The node is down | Under 16 ms |
| The node starts and catches up | Over 65 ms in two of three restarts |

So the cause is the returning node's recovery and catch-up on the disk that it shares with the other two. Separate
disks should not have it, but that was not measured.

The first version of the tool started one load for each restart, and showed 200 to 600 ms on this disk even for a
controller. Each load began by discarding its working set, and the first writes after that were the stall.

## Limits

If no controller leads when SIGTERM arrives, the chunkserver exits without a handover, and its chunks fail over as
after a crash.
