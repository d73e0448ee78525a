# K706: on full disks, deletions and discards free nothing, and a snapshot cannot be read

**Found by** an independent test of snapshots (model-run).

| Symptom | Cause | Fix |
| --- | --- | --- |
| Deleting two snapshots freed nothing | The lowest merge needed space and hid nothing, and no other was tried | After a failed step, the hidden blocks of every deleted layer are punched out. That is safe because no merge reads them ([K704](k704-merge-copies-torn-head.md)) |
| A discard after a deleted snapshot freed nothing | The checkpoint stopped at that cut, and the writes before it needed the space | `frozen_id` rises to just below the next live snapshot, so checkpoints pass deleted cuts |
| A snapshot's read timed out | It needed the layer, and so a checkpoint | After 100 ms, the read overlays the records before the cut on the head |

**Limit.** A listing of changes, and so an export, still needs the checkpoint. So does a clone.

**Cost.** A read without the layer scans the replica's records in the log.

**Tests.** `LayerTest.MergeThatLacksSpaceDelaysNoOtherDeletion`, `DiscardAfterDeletedCutFreesFullDisk` and `SnapshotIsReadableWhileItsCheckpointLacksSpace`, and `test_snapshots_on_full_disks.py`.
Every simulator seed with snapshots now deletes them all at its end, and waits until each replica has one image.
