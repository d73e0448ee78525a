# K602: A forced recovery deleted snapshots that did not include the chunk

**Found by** the simulator: 3 of 6,000 seeds of `--faults snapshots`.

**Effect.** A backup was taken during a resize, before any node had created the new chunk, and members then lost their disks. After the restore, that chunk needs `cleat volume force-recover`, which creates it again. The command listed every snapshot
of the volume as lost, and deleted them, although all were intact.

**Cause.** The highest snapshot ID that a chunk's source holds limits the volume's snapshots (X9). A chunk without a source holds none.

**Fix.** A chunk does not limit the snapshots that end before it.

**Test.** `SnapshotTest.ForcedRecoveryKeepsTheSnapshotsThatEndBeforeTheChunk`.
