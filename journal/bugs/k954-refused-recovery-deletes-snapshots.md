# K954: a refused forced recovery had already deleted snapshots

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** The survivor's disk hung during the command, which was refused. The two other members returned with every write, but the snapshot that the plan had listed was gone.

**Cause.** The sources must save the lost snapshots before the history forks (K603). They learned them from the volume's record, so the deletion was stored before a wait that can fail.

**Fix.** The leader only announces the IDs in the summary, and stores the deletion once every source has saved them. A refusal withdraws the announcement, and only a later restore takes an announced ID as lost.
A recovery whose chunks need none any more now fails, instead of reporting success.

**Limits (K1008).** The deletion and the chunks' records are still separate transactions. If the state changes during the first, the error names the deleted snapshots. A source that stays stopped from a refusal until a restore makes that restore delete them.

**Tests.** `RecoveryLossTest.RefusedRecoveryDeletesNoSnapshot`, and `test_refused_recovery_deletes_snapshot` with real processes.
