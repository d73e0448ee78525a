# K682: restoring a backup from during a forced recovery deleted every later snapshot

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** Snapshots that were taken after the cluster was healthy again were gone after the restore, without a message.

**Cause.** A recovery stored its loss twice: as a bounded range of IDs, and as a threshold without an end, which was cleared once every chunk had its markers. A backup from before that moment kept the threshold.

**Fix.** Only the range decides which snapshots are lost. The threshold's field stays, because its presence makes the leader repeat the markers in each chunk's new epoch. So clearing it at a restore was rejected.

**Cost.** None. Backups that 0.3.0 wrote have the range too.

**Tests.** `RecoveryLossTest.BackupFromDuringARecoveryKeepsLaterSnapshots` and `test_backup_during_forced_recovery_loses_later_snapshots`.
