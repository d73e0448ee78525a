# K688: after a restore, the status was healthy without its volumes, and the list of snapshots was outdated

**Found by** an independent test of the operator's tools (model-run).

| Symptom | Cause | Fix |
| --- | --- | --- |
| `status --check` succeeded with no node up and every volume missing | The health came only from the chunks that the backup had | The cluster is unhealthy until every node has reported or is declared lost, and the volumes that they report have records. A warning names a volume that only a summary has |
| `snapshot list` gave the backup's list as a success | The leader ignored that some chunk had not reported its snapshots | The list is marked as incomplete. The command prints it and fails, and the C API and an import fail. A listed snapshot can still be deleted |

**Cost.** Each leader asks the chunks of a restored volume again. So while one of them is unavailable, listing that volume's snapshots fails, however long ago the restore was.

**Tests.** `RecoveryLossTest.StatusIsUnhealthyUntilEveryNodeHasReported`, `test_status_is_healthy_while_restored_volumes_are_missing` and `test_snapshot_list_is_outdated_after_restore`.
