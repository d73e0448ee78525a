# K534: a recovered snapshot has a new identity (narrowed)

**Symptom.** A snapshot that a restore lists as `recovered-ID` is refused as the base of an incremental import, so a mirror needs one full export. Nothing is lost.

**Cause.** The identity is a random number of the client, and only the metadata has it.

| Option, none of them built | Why not |
| --- | --- |
| Add it to the description that the chunks log (X11) | The snapshot table is part of the log's state entries and of the messages between replicas, so this needs a new log format |
| Derive it from the IDs of the volume and the snapshot | Two copies of a cluster can give the same IDs to different contents. An import would then apply changes to the wrong base. An imported snapshot would still lose its identity |
| Add it to the chunkservers' summary | Each snapshot of any volume would make every disk rewrite a summary that grows with the number of snapshots |

**Fix.** The controllers' summaries have the identities of the latest snapshots, as for [K1203](k1203-unlisted-lost-snapshot.md). A restore uses one if the chunks have that snapshot's description, and so its size.

**What is left.** If every controller has lost its state directory, or the snapshot is not among the latest, no process has the identity.

**Tests.** `SnapshotTest.RecoveredSnapshotKeepsItsIdentity`, which was the expected failure, and `UnlistedSnapshotTest.ItKeepsItsIdentityFromAStateDirectory`. `ItKeepsItsIdentityWithoutStateDirectories` is expected to fail.
