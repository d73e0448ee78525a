# K262: after two restores, a replica that had never existed counted as lost

**Found by** the simulator: seed 8612 on commit `eba125e`, and seed 28031 on `ea68f3d`.

**Symptom.** A node reported two replicas as missing although no fault had destroyed data. In seed 28031 another member ran on a copy of its directory, so the chunk stayed unavailable.

**Cause.** The node lost power in the instant in which the chunks were stored, so it never created them. After a first restore, [its record in etcd said so](k214-uncreated-replica-after-restore.md).
It then created a replica of a new volume, which raised its store's version, and a second restore discarded that record before the chunks were verified.

**Wrong guess.** The rebuild looked harmless, so the simulator's check was changed to excuse it after a second restore. Seed 28031 showed that it was not.
Since [K9](k9-restore-rollback-removal.md), a lost member also needs an operator. The excuse and its test hook are removed.

**Fix.** The node keeps the evidence. At each restore it saves the *version gap*, from its store's version to the restore's floor, in its file `metadata-version`. It reports the last eight gaps.
A replica whose version is in a gap was never created. The node gets no replica or deletion until it has tried to save the gap. The field in etcd is gone.

| Rejected option | Reason |
| --- | --- |
| Carry the evidence in the cluster summary | Every node would store every other node's gaps, and a claim could outlive the disk state that it describes |
| Place nothing on a node until its chunks are verified | A chunk that lacks replicas stays unverified, and its forced recovery needs placement. A second restore just after a verification would still lose the evidence |
| Create any missing replica empty if the other two exist | Beside a rolled-back member, that loses writes |

**Cost.** 16 bytes for each restore, in a file that is written then anyway, and in each heartbeat. A chunkserver of 0.2.0 reports no gap, so a replica that it never created counts as lost.

**Tests.** `UncreatedReplicaTest`: both cases left the chunk unavailable before the fix.
