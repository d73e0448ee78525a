# K363: a chunk was not placed beside a node that was being removed

**Found by** the simulator, in seed 86081, as the remainder of [K189](k189-unplaced-chunk.md).

**How it showed.** A restore interrupted a resize, and the only node of the third rack was removed before the new chunk was placed. No writer could open the volume.

**Cause.** Placement never used a node that is being removed, although its removal could not end without another node either.

**Fix.** Such a node is the last choice for a chunk whose volume already has the size. If it is declared lost, it becomes a member without a disk, and the chunk is degraded like the volume's others.

**Test.** `InterruptedResizeTest.ChunkIsPlacedBesideARemovedNode`.
