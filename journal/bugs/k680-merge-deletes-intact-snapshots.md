# K680: a forced recovery deleted intact snapshots

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** Snapshots were taken while one member was down. After a restore with another member lost, the `--merge-only` recovery that the status advises deleted all of them.
Those that the backup lacked were not even listed.

**Cause.** A cut in a source's log counted only if the source had started the chunk's latest epoch, since a later epoch may have made the cut at another `seq`. No source has done so after a
restore, or after a grant that failed. The rule then used the checkpoints, which replicas delay for an absent member.

**Fix.** A snapshot's description is logged only once its cut is stable (X11). So a description in a source's gap-free log proves that the cut before it is the final one, whatever the epochs. Each acknowledged
snapshot has its description on two members, so a merge without a rollback deletes none. Nodes now report the last described snapshot, and the union of their tables. The plan uses that to list the lost snapshots that a
restored backup lacks, as `recovered-ID`. It asks for the first chunk too, which every snapshot includes.

| Rejected | Why |
| --- | --- |
| Trust the gap-free log of the source with the highest started epoch | It is wrong for a sole survivor, which may have missed the epoch that made the cut, and for a merge beside an undetected rollback |

**Cost.** None on the data path. A source of 0.3.0 reports no description. If its log has a later snapshot than can be proved intact, the recovery is refused until that node is upgraded.

**Tests.** `MergedSnapshotTest`, `RecoveryLossTest.SurvivorOfAnEarlierEpochKeepsTheSnapshotsInItsLog`, `PlanListsLostSnapshotsThatTheBackupLacks` and `test_merge_only_deletes_intact_snapshots`.
The simulator's operator now uses `--merge-only` where the status advises it, and the checker accepts the loss of only those snapshots that a plan has listed.
