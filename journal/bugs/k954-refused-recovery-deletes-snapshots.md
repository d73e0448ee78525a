# K954: a refused forced recovery had already deleted snapshots

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** The survivor's disk hung during the command, which was refused. The two other members returned with every write, but the snapshot that the plan had listed was gone.

**Cause.** The sources must save the lost snapshots before the history forks (K603). They learned them from the volume's record, so the deletion was stored before a wait that can fail.

**Fix.** The leader only announces the IDs in the summary, and stores the deletion once every source has saved them. A refusal withdraws the announcement, and only a later restore can take an announced ID as lost.
A recovery whose chunks need none any more now fails, instead of reporting success.

**Second fix (K1008).** The deletion was still a transaction of its own, after which the recovery was planned again, and could be refused. It is now submitted with the chunks' records, as a barrier: no later transaction starts before it has committed.
Nothing can refuse the recovery after that. It delays the leader's other changes by one commit. If the leader dies between two transactions of one recovery, as for over 125 chunks, the command's next attempt must finish it.

A source that stayed stopped from a refusal until a restore still made that restore delete the snapshots. The fix of [K1089](k1089-withdrawn-announcement.md) ends that too.

**Tests.** `RecoveryLossTest.RefusedRecoveryDeletesNoSnapshot`, and `test_refused_recovery_deletes_snapshot` with real processes. For K1008: `SnapshotIsDeletedOnlyTogetherWithTheRecovery`, and `RestoreKeepsSnapshotsOfRefusedRecovery`.
