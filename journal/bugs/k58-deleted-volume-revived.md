# After a restore, a name served its deleted predecessor

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** A volume was deleted and created again while two of its nodes were down. After a restore, the name opened the deleted volume, with a healthy status.

**Cause.** A deletion left no trace on any node, and two replicas were enough to verify a chunk.

**Fix.** The [cluster summary](k10-restore-undoes-resize.md) lists the volumes that exist and the IDs that were allocated, which shows every deletion in bounded
space. A restored volume that any summary shows as deleted is not verified, and the status says to delete it again. Later summaries keep leaving it out.

**Option not taken.** Deleting it automatically. A restore may be an operator's attempt to undo a deletion, which `force-recover` still allows.

**Left.** If no running node or controller saw the deletion, the volume is served, as in [K8](k8-history-before-forced-recovery.md).

**Two breaks of the first fix**, both found by an independent test of the metadata (model-run). It marked only the volumes that the metadata had, so
the restore of an older backup erased the deletion from every summary. The leader now keeps the deleted IDs as ranges. And a disk from a rehearsal of the restore in
a separate cluster, which has the same cluster ID, marked a live volume as deleted. Deletions are now not taken from a disk that was first used after
another restore which the backup does not know. The cost is that such disks are no witnesses after a real second restore either.

**Tests.** `SummaryRestoreTest.DeletedVolumeIsNotServedFromTheReplicasOfStoppedNodes`, `DeletionOutlastsTheRestoreOfABackupThatLacksTheVolume`,
`DiskOfARehearsedRestoreMarksNoVolumeAsDeleted`, `test_restore_revives_deleted_volume`. The simulator now deletes volumes in seeds with a restore.
