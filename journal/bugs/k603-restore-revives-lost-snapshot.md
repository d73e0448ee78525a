# K603: A restore revives a snapshot that a forced recovery has lost

**Found by** the simulator: 1 of 9,000 seeds of `--faults snapshots`. It is open.

**Cause.** A forced recovery removes the snapshots that its survivor lacks from the volume's record, and markers then log that deletion (X9). A metadata restore in between loses the deletion.
The snapshot is listed again, from the backup or from another chunk's table. The survivor makes its cut at the next marker, with other contents. The window lasts until the recovered chunks serve, and
for up to 500 ms after that.

| Option | Why it was not built |
| --- | --- |
| A chunk deletes a described snapshot whose cut it lacks | A new writer's fence makes the cut first (X4), so it narrows the window only |
| A restore that finds a forced recovery deletes all snapshots | It destroys intact ones, however long ago that recovery was |
| The chunk's record carries the lost IDs, and the survivor logs their deletion before it serves, as it does the fence of F4 | This is the whole fix. It changes the chunk record and the grant |

**Test.** `SnapshotTest.DISABLED_RestoreRevivesNoSnapshotThatAForcedRecoveryHasLost`, as an expected failure.
