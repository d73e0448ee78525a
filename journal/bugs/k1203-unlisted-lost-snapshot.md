# K1203: A forced recovery does not list a lost snapshot of which no record is left (narrowed)

**Found by** the simulator, in the seeds 2706 and 4256 with `--faults clones`.

**Symptom.** A completed snapshot is gone, although no plan of a forced recovery has listed it.

**Cause.** It was taken after the metadata backup, while one member was down. The other two disks were then wiped, and the backup was restored before the forced recovery.
The plan lists the snapshots of the metadata and those that a surveyed replica describes, and neither has this one. The recovery marks all later IDs as lost, so the snapshot never returns with wrong contents.

**Fix.** Each controller's summary has the [latest snapshots](../../docs/operations/snapshots.md#snapshots-after-a-backup), and the plan lists those too.

**Rejected.** In the chunkservers' summary, each snapshot of any volume would make every disk rewrite it.

**Cost.** Up to 128 KiB in each of a controller's summaries, or 16 bytes for each volume beyond 8,192. The plan can list a snapshot that was deleted in the last second before the metadata was lost.

**What is left.** Without such a summary, the metadata and the remaining drives are as if the snapshot had never been requested. Its contents went with the two disks, so only the line in the plan is at stake.
The simulator still fails such seeds, as 4256, in which the controllers have no state directories and restart.

**Tests.** `SnapshotTest.ForcedRecoveryListsALostSnapshotFromAfterTheBackup`, which was the expected failure, and `UnlistedSnapshotTest.PlanListsItFromAStateDirectory`. `PlanListsItWithoutStateDirectories` is expected to fail.
