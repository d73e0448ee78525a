# K534: a recovered snapshot has a new identity (open)

**Symptom.** A snapshot that a restore lists as `recovered-ID` is refused as the base of an incremental import, so a mirror needs one full export. Nothing is lost.

**Cause.** The identity is a random number of the client, and only the metadata has it.

| Option, none of them built | Why not |
| --- | --- |
| Add it to the description that the chunks log (X11) | The snapshot table is part of the log's state entries and of the messages between replicas, so this needs a new log format |
| Derive it from the IDs of the volume and the snapshot | Two copies of a cluster can give the same IDs to different contents. An import would then apply changes to the wrong base. An imported snapshot would still lose its identity |
| Add it to the cluster summary | Each snapshot of any volume would make every disk rewrite a summary that grows with the number of snapshots |

**Test.** `SnapshotTest.DISABLED_RecoveredSnapshotKeepsItsIdentity` is expected to fail.
