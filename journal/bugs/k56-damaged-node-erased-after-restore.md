# After a restore, a damaged node was erased at once

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** A node with a damaged `identity` lost its intact replica while both other members were down.

**Cause.** The check that each of its chunks has two other replicas in sync covered the chunks that the restored metadata named it for: none.

**Fix.** A damaged node sends its `chunk-records` with its registration. They count as evidence like any report, so they also bring back later
volumes. Unless the node was reconciled earlier ([K55](k55-drain-after-restore.md)), its store is erased only when each record is explained ([K53](k53-late-replicas-deleted.md)),
every node has reported and every chunk is verified. The last two conditions cover records that are lost or not yet saved. The status says which one is missing.

That kept some stores for good: see [K140](k140-obsolete-replica-retained.md).

**Cost.** After a restore, one stopped node or unverified chunk delays the erasure of every damaged store.

**Tests.** `LaterVolumeRestoreTest.DamagedNodeIsErasedOnlyOnceTheOtherReplicasServe`, `LateNodesRestoreTest.DamagedStoreWithARetainedReplicaIsNotErased`,
`test_restore_erases_damaged_node_at_once`.
