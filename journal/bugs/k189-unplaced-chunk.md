# K189: An interrupted resize left a chunk unplaced

**Found by** the simulator (seed 7651 of commit 93d35f4).

**Symptom.** A volume's size was stored, and one of three racks went down or was drained before the new chunk had a record. No writer could open the
volume, and the status named a wrong cause.

**Cause.** Placement waited for three racks that accept replicas, although two nodes can serve.

**Fix.** Five seconds after its election, a leader also uses draining nodes, and one that is down. That one creates its replica when it returns, as after a crash just
after the placement. The status names unplaced chunks.

**Cost.** Such a chunk begins with two copies.

**Test.** `PartialPartitionTest.InterruptedResizeIsFinishedWithARackDown`.

A node that was being removed did not count: [K363](k363-chunk-beside-removed-node.md).
