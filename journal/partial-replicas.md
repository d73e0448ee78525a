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
- **No durable bit.** `complete_seq` travels in a reserved field of each append. It is lost if both current members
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
| Seed with the 3 s bound | Unrelated to floors: a scrub held checkpoints for its 5 s timeout while a member was dead, and the logs filled | It stops waiting when the member is unresponsive |

**Wrong guess: that the copy was the whole stall.** With a 200 ms disk the first version still delayed writes by 5.0 and
5.9 s in the simulator. The slow follower had queued appends that nobody waited for, and the first needed record stood behind
them. A follower that the quorum does not need now keeps that queue at 150 ms, which gave 3.6 and 4.5 s. Writes then resumed after
2.0 s: 0.55 s to detect the failure, 0.4 s until the offer, and one disk write each for the superblock, the floor, the fetched
records, the start and the first append. The rest was the time that 256 open writes queued for a log that kept only 4 to 8
writes in flight.

## Measurements

MEASUREMENTS

## Left open

- If the primary dies while the first node returns, that node fetches every record above the floor before it serves.
- A forced recovery from a partial replica keeps its old image and the records above the floor, and loses those between.
