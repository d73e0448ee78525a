# K705: a snapshot's deletion is not applied on a full backup, or while a member is absent

**Found by** an independent test of snapshots (model-run).

**Symptom.** A backup that a snapshot had filled kept the layer after its deletion, and never caught up. With a member absent, the other two kept a deleted snapshot's space, and its damage blocked a rebuild.

**Cause.** A deletion took effect only at the checkpoint of its marker, or through the target of a new copy. Records are retained for an absent member, and a copy that lacks space is resumed with its old target.

**Fix.** A layer is marked deleted as soon as its marker is final. A full replica already asks its source for holes, and the response now carries the source's snapshot table.
Asking with `kBeginCopy` would have needed no new field, but the primary counts that as a copy round and may offer a floor. A source of 0.3.0 sends no table.

**Cost.** One state entry for each deletion, and one comparison for each change of the stable seq.

**Tests.** `LayerTest.DeletionAppliesWhileItsMarkerIsRetained`, `test_full_backup_keeps_deleted_snapshot`, `test_deleted_snapshot_keeps_chunk_damaged`.
