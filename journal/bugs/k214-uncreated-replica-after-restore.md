# K214: after a restore, a replica that had never been created counted as lost

**Found by** the simulator (seed 202124 of commit 643442e).

**Symptom.** A chunk that was created just before a restore never served, if another member also had a damaged or copied disk.

**Cause.** A store's version shows that it has never created a replica. The first creation or deletion after the restore raises that version, and only the leader's
session remembered the earlier one. A restart of the node or a change of leader lost it.

**Fix.** The leader stores that version in the node's record. Until then the node gets no new replica and no deletion.

**Cost.** One transaction for each node after a restore, or a new disk in a restored cluster, and up to 100 ms before it takes replicas.

**Test.** `RestoreTest.UncreatedReplicasAreKnownAfterANewVolumeAndARestart`.

Seeds 204931 and 206596 of that commit had another cause: the merge of all three logs included an unacknowledged record whose only copy was damaged. That is the case
that commit 910af6b fixes (`DamageTest.UnacknowledgedDamagedRecordDoesNotStopRestoredChunk`).
