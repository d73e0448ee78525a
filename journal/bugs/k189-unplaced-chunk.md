# K189: An interrupted resize left a chunk unplaced

**Found by** the simulator (seed 7651 of commit 93d35f4).

**Symptom.** A volume's size was stored, and one of three racks went down or was drained before the new chunk had a record. No writer could open the
volume, and the status named a wrong cause.

**Cause.** Placement waited for three racks that accept replicas, although two nodes can serve.

**Fix.** Five seconds after its election, a leader also uses draining nodes, and one that is down. That one creates its replica when it returns, as after a crash just
after the placement. The status names unplaced chunks.

**Cost.** Such a chunk begins with two copies.

**Test.** `PartialPartitionTest.InterruptedResizeIsFinishedWithARackDown`.

**What remains (K363).** Placement does not use a node that is being removed. In seed 86081, a restore interrupted a resize, and the only node of the third rack was removed before
the chunk was placed. The status asks for another chunkserver. `InterruptedResizeTest` is expected to fail.
