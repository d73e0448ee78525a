# K1203: A forced recovery does not list a lost snapshot of which no record is left (open)

**Found by** the simulator, in the seeds 2706 and 4256 with `--faults clones`.

**Symptom.** A completed snapshot is gone, although no plan of a forced recovery has listed it.

**Cause.** It was taken after the metadata backup, while one member was down. The other two disks were then wiped, and the backup was restored before the forced recovery.
The plan lists the snapshots of the metadata and those that a surveyed replica describes, and neither has this one. The recovery marks all later IDs as lost, so the snapshot never returns with wrong contents.

**Why it is open.** The metadata and the remaining drives are as if the snapshot had never been requested. Its contents went with the two disks, so only the line in the plan is at stake.
That needs another record, such as each volume's snapshots in the cluster summary, saved before a creation is acknowledged. It was not attempted. The simulator still fails these seeds.

**Test.** The expected failure `SnapshotTest.ForcedRecoveryListsALostSnapshotFromAfterTheBackup`.
