# K954: a refused forced recovery had already deleted snapshots

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** The survivor's disk hung during the command, which was refused. The two other members returned with every write, but the snapshot that the plan had listed was gone.

**Cause.** The sources must save the lost snapshots before the history forks (K603). They learned them from the volume's record, so the deletion was stored before a wait that can fail.

**Fix.** The leader only announces the IDs in the summary, and stores the deletion once every source has saved them. A refusal withdraws the announcement, and only a later restore takes an announced ID as lost.
A recovery whose chunks need none any more now fails, instead of reporting success.

**Second fix (K1008).** The deletion was still a transaction of its own, after which the recovery was planned again, and could be refused. It is now submitted with the chunks' records, as a barrier: no later transaction starts before it has committed.
Nothing can refuse the recovery after that. It delays the leader's other changes by one commit. If the leader dies between two transactions of one recovery, as for over 125 chunks, the command's next attempt must finish it.

**Open (K1008).** A source that stays stopped from a refusal until a restore makes that restore delete the snapshots. Its summary has the same announcement as if the recovery had followed.
The chunks' records could tell the two apart, but only once every chunk is verified, and the snapshots must be withheld until then. That would block the volume's opens and its forced recovery behind any one chunk, so it was not built.
Taking an announcement as withdrawn without that proof could serve a snapshot with other contents.

**Tests.** `RecoveryLossTest.RefusedRecoveryDeletesNoSnapshot`, and `test_refused_recovery_deletes_snapshot` with real processes. For K1008: `SnapshotIsDeletedOnlyTogetherWithTheRecovery`, and the expected failure `DISABLED_RestoreKeepsSnapshotsOfRefusedRecovery`.
