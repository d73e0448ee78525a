# K603: A restore revived a snapshot that a forced recovery had lost

**Found by** the simulator: 1 of 9,000 seeds of `--faults snapshots`.

**Cause.** A forced recovery removes the snapshots that its survivor lacks from the volume's record, and markers then log that deletion (X9). A metadata restore in between lost the deletion.
The snapshot was listed again, from the backup or from another chunk's table, and the survivor made its cut with other contents.

**Fix.** The cluster summary already holds what a restore must not undo. The volume's record now keeps the ranges of lost IDs for good, and the summary has them. The recovery changes no chunk until its running
sources have saved that summary, so a restore that finds the fork on a source finds the ranges too. The restored volume is neither opened nor marked until its record has them.

| Rejected | Why |
| --- | --- |
| A chunk deletes a described snapshot whose cut it lacks | A new writer's fence makes the cut first (X4) |
| After a restore, only snapshots that every chunk has described count | A lagging survivor can have the description above a gap |
| A restore that finds a forced recovery deletes all snapshots | It destroys intact ones, however long ago that recovery was |
| The chunk's record carries the lost IDs, and the survivor logs their deletion before it serves | The record has a fixed size that 0.2.0 shares, and the primary would have to hold writes until that marker is stable |

**Cost.** A forced recovery of a volume with snapshots, or of a restored one, waits for one save on each source, and fails after 5 s. Each such recovery can add a range to the record and the summary.

**Limit.** The other nodes and the controllers save the summary too, but are not waited for. A restore that reaches no saved copy is K8.

**Test.** `LostSnapshotTest.RestoreRevivesNoSnapshotThatAForcedRecoveryHasLost`, with a backup from before and from after the snapshot.
