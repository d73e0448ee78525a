# After a restore, a name served its deleted predecessor

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** A volume was deleted and created again while two of its nodes were down. After a restore, the name opened the deleted volume, with a healthy status.

**Cause.** A deletion left no trace on any node, and two replicas were enough to verify a chunk.

**Fix.** The [cluster summary](k10-restore-undoes-resize.md) lists the volumes that exist and the IDs that were allocated, which shows every deletion in bounded
space. A restored volume that any summary shows as deleted is not verified, and the status says to delete it again. Later summaries keep leaving it out.

**Option not taken.** Deleting it automatically. A restore may be an operator's attempt to undo a deletion, which `force-recover` still allows.

**Left.** If no running node or controller saw the deletion, the volume is served, as in [K8](k8-history-before-forced-recovery.md). A volume that was both created and
deleted after the backup may return as `recovered-ID`, which hides no other.

**Tests.** `SummaryRestoreTest.DeletedVolumeIsNotServedFromTheReplicasOfStoppedNodes`, `test_restore_revives_deleted_volume`. The simulator now deletes volumes in seeds with a restore.
