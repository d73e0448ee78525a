# K707: checkpoints fall behind frequent snapshots

**Found by** an independent test of snapshots (model-run).

**Symptom.** After 600 snapshots under a light load, a read of the newest took 13.5 s and replaced the primary four times.

**Cause.** A checkpoint stops at a cut, but its replica was queued again as if it had covered everything. So it passed one cut for each 64 MiB that was logged. The read then waited for all of them, which counted as a hung disk.

**Fix.** A replica that stops at a cut keeps its position in the queue. Checkpoints pass deleted cuts, and a read waits at most 100 ms for its layer ([K706](k706-snapshots-on-full-disks.md)).

**Cost.** None that was measured. The same checkpoints run earlier, and those of deleted snapshots are saved.

**Tests.** `LayerTest.CheckpointsKeepUpWithFrequentSnapshots`, `test_snapshot_read_replaces_primary`.
