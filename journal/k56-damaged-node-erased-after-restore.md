# After a restore, a damaged node was erased at once

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** A node with a damaged `identity` lost its intact replica while both other members were down.

**Cause.** The check that each of its chunks has two other replicas in sync covered the chunks that the restored metadata named it for: none.

**Fix.** A damaged node sends its `chunk-records` with its registration. They count as evidence like any report, so they also bring back later
volumes. Unless the node was reconciled earlier ([K55](k55-drain-after-restore.md)), its store is erased only when each record is explained ([K53](k53-late-replicas-deleted.md)),
every node has reported and every chunk is verified. The last two conditions cover records that are lost or not yet saved. The status says which one is missing.

An independent test of the metadata (model-run) then found a node that stayed down (K140, `test_damaged_store_is_kept_after_restore`): its replica was rebuilt elsewhere
while the erasure waited, which removed the proof that explained it. The leader now remembers that proof. If the leader changes in between, the directory must still be emptied by hand.

**Cost.** After a restore, one stopped node or unverified chunk delays the erasure of every damaged store.

**Tests.** `LaterVolumeRestoreTest.DamagedNodeIsErasedOnlyOnceTheOtherReplicasServe`, `LateNodesRestoreTest.DamagedStoreWithARetainedReplicaIsNotErased`,
`test_restore_erases_damaged_node_at_once`.

**Still open (K140).** The long outside check (seed 817, commit 8964da4) truncated a log after earlier restores, and restarted a controller. The node was then refused for
120 s, because it "may have writes that restored chunk ... lacks". An independent test of recorded histories (model-run) saw the same after repeated restores. The suspects are
`IsSuccessorMember` across two restores, and the reason why that node was not yet reconciled. It was not traced.
