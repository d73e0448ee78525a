# Partial replicas: a lagging survivor acknowledges before it has copied

## Problem

With one member dead, a write needs the other two. If one of them was far behind, the chunk waited for its block
copy. That was documented as an exception at about 10 GB of lag, but ordinary cases reached it: one 50 ms disk under
3,000 writes/s stalled writes for 59 s, and a node that was just back from 60 s down stalled them for 15 to 17 s. A
faster copy only moves the limit. The lagging replica has to acknowledge new records first, and copy later.

## Options

| Option | Verdict |
| --- | --- |
| Serve from the primary alone until the copy ends | One durable copy of an acknowledged write |
| Apply new records to the stale image, and copy only older blocks | The table has one `seq` for 16 KiB, so an 8 KiB write makes stale blocks look current. And if the primary then dies, the third member needs those records, not blocks |
| A floor that is part of starting an epoch, at the primary's checkpoint, with a durable "my checkpoint is complete" bit on every replica | The starting design. Modelled, not built |
| **A floor that is a checkpoint without blocks, taken at any time, at `complete_seq`** | Chosen |

The last one removes most of the starting design:

- **The merge is unchanged.** A seal reply reports the floor as its checkpoint, and the epoch of the `complete_seq` as the
  epoch by which that checkpoint was stable. The existing rule for trusting one's own records then gives what the starting
  design needed a new rule for. A primary of 0.1.0 merges such a reply correctly too.
- **No new epoch when a backup dies.** Taking a floor is independent of starting, so a serving primary just offers one.
- **The floor is the highest `seq` possible.** The primary's checkpoint can be 128 MiB behind, and a 200 ms disk would
  have to fetch all of that first. Above `complete_seq` there are only the writes in flight.
- **No durable bit.** `complete_seq` travels in spare bits of each append. It is lost if both current members
  restart, which is a second failure, and the chunk then waits for the copy as it did before.
- **No part for the controller.** Only members that report support count towards `complete_seq`, and only such a member
  gets an offer. So no floor exists until all three are upgraded, whatever the controllers run.

An unknown snapshot would make 0.1.0 report a corrupt store, and the controller would have it reformatted. So the
superblock takes version 2 before the first floor, and 0.1.0 exits instead. A store that never needs a floor keeps version 1.

The offer waits for 400 ms without progress. Without the wait, every planned handover beside a lagging replica would
make it partial although the other backup starts within milliseconds.

## What the checks found

| Found by | Fault | Fix |
| --- | --- | --- |
| Seed | The primary's image had bit rot. With a partial backup it kept serving, the returning member could not copy the block, and nothing could repair it. Before, that primary could not have served, and the other two merged without it | Such a primary allows no floor, and releases its epoch once both backups answer |
| Seed | The member that holds the log through the floor had an open copy from the dead primary, which suspends its checkpoints. The partial replica could never copy from it | A source aborts a copy of an earlier epoch when it is asked for a checkpoint |
| Reasoning, then a scenario | A resumed copy tells its source that the target is stable. A source outside the merged epoch then checkpointed a void write, and a read returned it | The partial primary aborts its copy first |
| Scenario | Permission to keep a floor depended on the follower's status, which the first start message precedes. The follower then began to copy | Only the offer depends on the status |
| Seed with the 3 s bound | A copy suspends checkpoints, so the stable records of other lagging chunks kept the slow replica's log full. Copy-forward moved one small batch in three disk round trips. And a seal that took over 1 s ended the epoch, although no other quorum existed | A replica checkpoints before it begins a copy. Copy-forward moves 4 MiB while appends wait. The timeout is 3 s if only one backup answers pings |
| Review | The model takes a floor in one step. In the code, late appends could fill the gap while the floor was being stored, and the replica then counted as a complete holder. The third member could have taken a floor too | It reports itself partial from the moment that it accepts the offer |
| Review | The fields that looked unused carry flags in 0.1.0, which would have been read as support for floors | They share those fields in ways that 0.1.0 ignores |
| Seed with the 3 s bound | Unrelated to floors: a scrub held checkpoints for its 5 s timeout while a member was dead, and the logs filled | It stops waiting when the member is unresponsive |

**Wrong guess: that the copy was the whole stall.** With a 200 ms disk the first version still delayed writes by 5.0 and
5.9 s in the simulator, with scheduling by work class. The slow follower had queued appends that nobody waited for, and the first needed record stood behind
them. A follower that the quorum does not need now keeps that queue at 150 ms, which gave 3.6 and 4.5 s. Writes then resumed after
2.0 s: 0.55 s to detect the failure, 0.4 s until the offer, and one disk write each for the superblock, the floor, the fetched
records, the start and the first append. The rest was the time that 256 open writes queued for a log that kept only 4 to 8
writes in flight.

## Measurements

Three chunkservers with one shard and a 512 MiB log each, on tmpfs, on a machine with a load of 30 to 45 on 32 cores. One
writer sends random 16 KiB pages to four chunks, with at most 256 open. The killed node is the primary of some chunks and a
backup of the others. Each figure is the longest wait of a request in one run. The first column was measured on 0.1.0
in earlier runs, not alternately.

| Before another node is killed | 0.1.0 | Writes | Reads |
| --- | --- | --- | --- |
| One 50 ms disk, 3,000 writes/s for 20 s | 59 s | 1.9 s | |
| A node is back from 115 s down and has missed 10.5 GiB; 6,000 writes/s, 2 ms disks | 15 to 17 s after 60 to 90 s down | 0.94 s | 0.94 s |
| One 200 ms disk, 3,000 writes/s for 20 s | | 3.0 s at first; see below | 1.8 s |

In the second case the writer kept its rate during the copy, and no later write waited for more than 0.12 s. The overflow files peaked
at about 2.7 GiB. All replicas were equal afterwards.

In the third case writes resume, but the 200 ms disk is then in every quorum, and took 120 writes/s of the 3,000 offered. Flood
pacing shrank that to 18 writes/s within 12 s, so the oldest write had waited 9.9 s. That is the throughput of a slow quorum,
which partial replicas do not change.

A cluster of 0.1.0 was upgraded node by node under 2,000 writes/s, the controllers last. With one member not upgraded, a failure beside a
replica that had missed 12 s stalled writes for 1.55 s, and every log kept version 1. With all three upgraded it was 0.43 s,
only the lagging node's log took version 2, and 0.1.0 then refused that directory.

The model with floors has 3.6 million states at three epochs and two records, 52 million at four epochs, and 12 million with a
membership change.

## A survivor that is still starting

The outside check stalled for 7.4 to 8.2 s when the primary died as a backup returned on a 20 ms disk. Wrong guess: the flood that
the backup had missed. The time passed before the node registered. Recovery scans the whole log, and kept four reads of 512 KiB in
flight: 256 round trips for 512 MiB, or 5.1 s. It now keeps 128 MiB in flight, also when it fills holes and reads overflow files.
The median stall is then 2.2 s and the longest 3.0 s, in 4 faults on 8 reserved cores with a 1 GiB log. Under a load average of 130 it was 3.1 and 4.0 s.

## The switch after an upgrade

The first rule, that all three members report support, ignored the controllers. Now the leader stores one flag in etcd. A standby of
0.1.0 leaves no trace there, so each node asks every controller in its configuration, and reports the result in its heartbeats.
`bench/upgrade.py` runs the upgrade with the released program.

## The stall beside a 200 ms disk

With the primary killed under 3,000 writes/s, `bench/catch_up.py` gave 2.8, 3.9 and 2.5 s for writes, and 1.4 s for reads each time. The target
is 3 s. Eleven traced runs of a similar load took 2.5 to 4.5 s. Ten of them ran three or four clusters at once on 8 cores. A run of 2.5 s:

| Until | Step |
| --- | --- |
| 0.1 s | The controller has the exit report |
| 0.55 s | The new primary has waited 400 ms for the slow survivor, and offers the floor |
| 1.6 s | Five disk round trips in series. By the code, they are the superblock, the floor, the fetched records, the start and the first append. 37 writes complete |
| 2.6 s | Five more round trips drain the 256 open writes, with 10, 20, 40, 80 and 160 completions |

The last row is the client's congestion window. It starts at 20 writes, and is halved first, because their latency includes the wait for the failover.

Wrong guess: that this slow start was the whole excess. The longer runs lose their time in the survivor's disk window, which the log's backlog
shares with the copy. Every 8 s on this disk, the window closes to two operations to measure the idle latency. The copy has up to 400 operations of
600 ms in flight, so the probe takes 1.2 to 1.4 s. In the two longest runs, both 4.5 s, it overlapped the drain, and no backlog write completed for 1.2 and 1.6 s.
In two runs of 3.3 and 3.7 s the probe had ended earlier, and the drain had several round trips with 3 to 20 completions. That cause was not isolated.

| Option, not built | Expected effect |
| --- | --- |
| The client ignores the latency of requests that waited for a failover | Saves one round trip, which does not reach the target |
| The log's backlog bypasses a probe | Saves up to 1.4 s, but a flood would then inflate the idle latency, and with it every queue |
| A partial replica pauses its copy while its log has a backlog | Shortens the probe's drain, but a sustained backlog would keep the chunk degraded |

A scenario later stalled for 3.07 s, of which the seal took 1.4 s. The superblock's round trip was then removed: log version 4 excludes earlier releases already.

## Left open

- The stall beside a 200 ms disk exceeds 3 s in some runs, as described above.
- Once the log of a 200 ms disk is full, writes wait for its checkpoints, with or without a floor. With logs of 1 and 4 MiB that
  exceeded 3 s in 3 of 6,000 and 6 of 8,000 seeds with single faults, so the seeds with a slow survivor have a 32 MiB log.
  That makes it rarer and does not end it. Measured for each chunk, seeds 92 and 439 of the first 1,200 with `--faults single_faults`
  exceeded 3 s, the second with a 50 ms disk, and 3 of 4,000 in all. That was a priority inversion: `CheckLogHeadroom` refused a backlog
  record while later foreground records, which it had admitted, waited behind the gap. Such a record is now exempt, and none of the 4,000 fails.
  Eleven of 100,000 ordinary seeds still did. Their logs stayed full because a checkpoint took at most one cache's worth of records in
  its five round trips, which was a few records on a 200 ms disk. It may now take an eighth of the log, as it already did with
  default settings. Foreground records of other chunks can still use all the space that checkpoints free, and so starve a backlog record.
- If the primary dies while the first node returns, that node fetches every record above the floor before it serves.
- A forced recovery from a partial replica keeps its old image and the records above the floor, and loses those between.
