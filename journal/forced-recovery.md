# Forced recovery forks the history

## Problem

The protocol assumes one history: a `seq` that is stable anywhere names the same record for ever. A forced recovery
from a lagging replica gives those values to other records. The simulator had only used survivors in sync, because no
check could accept a loss. A review scripted two lagging cases, and both gave wrong answers. We then listed everything
that outlives the recovery, and found five more faults.

| What crossed the fork | Effect | Rule |
| --- | --- | --- |
| The files of a rolled-back replica, under a new replica ID | Its checkpoint was ahead, so it acknowledged new records without logging them | M2 |
| The survivor's `stable_seq`, in memory | It checkpointed uncommitted records | C1 |
| The survivor's writer epoch | A fenced writer could write again, and the current one waited for ever | F4 |
| The writer's retries | By reasoning only: a retry could overwrite a later write that had survived | F4 |
| Blocks that the survivor had copied | The chunk stayed unavailable after its members were replaced. By reasoning: with a long enough log, new members would replay it and differ | F3 |
| The old membership, in a backup | By reasoning: a restore before any node had saved the new one merges the forked log with the old members | F2 |
| Nothing: a restore dropped the mark of an unfinished recovery | With the survivor lost, the two empty members served zeros | F1 |

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| Old files | Store the fork's epoch in the record, and reuse files that started a later one: a new field, which a restore must keep too | Never reuse files under another ID. A rolled-back disk, or a learner that is added again, copies everything. A node that merely restarts keeps its ID |
| `stable_seq` | Reset it only in a forced recovery: the store would have to know of one | Every start lowers it to the gap-free prefix, which is less than a restart forgets |
| The writer | Raise the chunk to the current writer epoch, and let that writer continue: its request table is gone, and it would never learn that writes were lost | Fence it, through a field that the record already had. The runbook always said to stop it |
| A survivor in a copy | Refuse: the volume could never be opened for writing again. Fill the log with no-ops: there may be millions | Adopt the image as a checkpoint. Lost writes may be partly present, and the node logs that |

## The source

The last member is not always the most recent replica on an attached disk. Tests lost an acknowledged write that a learner held,
and one on a disk that was a single boot out of date.

| Option | Verdict |
| --- | --- |
| Refuse while any replica is ahead | The operator could only export those writes, and never get them back into the volume |
| Merge all attached logs | Rejected for now: F1 to F3 assume one log, and a rolled-back replica may have forgotten a seal |
| Take the highest `(started_epoch, seq)` | A log with a gap would win over one that has the missing record |
| **Take the replica that has the records of all others, and otherwise refuse** | Chosen. The record names its existing replica ID, so the shard needs no new path |

The controller asks every running node when the command runs, because heartbeats carry no log positions and truncate their
lists. A process with a damaged store is not registered and cannot be asked, so it blocks the command. Stopping a node cannot be
the way to accept its loss: with three racks, the recovery needs it for a new replica. Hence `--discard-replicas-on`.

Blocks that a replica other than the source has copied beyond its log are not a consistent state, and are given up.
A chunk with no member left is not recovered, although `cleat inspect --export` reads its former replicas.

## Checking an accepted loss

Relaxing the checks after a recovery would hide exactly these faults. Instead they open a copy of the survivor's drive
when it sends its first seal. Each write in its log or checkpoint must stay, and each other must be absent. The moment of
the controller's transaction is too early, because delayed messages can still change that log.

Wrong guess: that a copy ends between the checker's cells. Two of 2,500 seeds read a cell that was half copied, so cells
are matched block by block, only where a partly copied write explains it.

## The other exclusions

| Exclusion | Outcome |
| --- | --- |
| One damaged machine at a time | Progress needs it, right answers do not. `unlimited_damage` seeds check them |
| Bit rot spared every block of the last second | Now only log blocks. The guarantees name that case |
| The drive of a damaged node that would not start was emptied | Removed: such an exit is a violation |
| No resize with a restore | Included. Reading the code for its first failure showed that a writer which opens before the later chunks return never fences them. Verification now does |

That combination also failed 4 of 20,000 seeds. In one, the simulated operator waited for the resize before it removed a
damaged node. In three, the restore came before two nodes had created a new chunk, which then stays unverified: its
absent replicas look like lost ones. No data exists there, but no writer can open the volume.
[restore-missing-replicas.md](restore-missing-replicas.md) has the fix.

Seed 13908 then failed in the simulator itself: ten writers that an outage had held in their opens fenced the final
writer more than the three times allowed. The bound is now the number of earlier writers.

[Testing](../tests/simulation/README.md#faults) lists what remains.

## A fork that the members hide

If both old members return with their replicas, the survivor is rolled back to before the recovery, and a backup from before it
is restored, then three consistent replicas agree with the backup. Only the two new members know of the fork. Verification
used to finish at the third report, so a new member that started 5 s later was ignored, and its replica, with the only copy of
the later writes, was deleted as obsolete. `HiddenForkRestoreTest` showed both.

| The new members | Now |
| --- | --- |
| Run, or start within the first lease | Verification always waits that long, and adopts their record. A restore takes about 10 s longer |
| Start later | The chunk has served the old history. Their record lacks a current member that is older than one of theirs, which no earlier record can. They keep their replicas, and the status names them |
| Are stopped | Not detected until they start |

The last case cannot be detected. The backup and the three disks are byte for byte what they would be if the five nodes had simply
stopped before the recovery: B and C were down, and A has been set back to that moment. If the backup lists the new members,
verification could wait for them, but only by waiting for every stopped node, since nothing marks these two. One dead node would then
stop every chunk after each restore, to cover two lost members, a rollback of the third, a lost etcd and two stopped nodes together.
