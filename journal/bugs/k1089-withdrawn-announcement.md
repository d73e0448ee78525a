# K1089: a restore deleted the snapshots of a refused forced recovery

**Found by** an independent test of the operator's tools (model-run). It came from the fix of [K954](k954-refused-recovery-deletes-snapshots.md), and includes the rest of K1008.

**How it showed.** The leader, or a chunkserver without a replica, was killed while a forced recovery waited, and stayed down. The recovery was refused, and all members returned. A later restore deleted the intact snapshot.

**Cause.** A recovery announces its lost snapshots in the summary, and a refusal withdraws them in the next one. A stopped process kept the announcement, and a restore adopted it from any summary.

**Fix.** The announcement names the initial writer epoch that the recovery would store (F4). A restore adopts it only when a record from before the restore has at least that epoch, or a replica's record is lost.
A replica saves its record before it serves, so no forked history is served without the deletion, and nothing has to wait. While chunks are unverified, the new summaries keep the announcement for later leaders.

**Rejected.** Trusting only the sources' summaries leaves K1008, and ignores evidence if a source is lost after the recovery.

**Limits.** The test errs towards deletion. A later forced recovery of the same volume, or a lost record, also confirms an announcement that a stopped process has kept since a refusal.

**Tests.** `RestoreIgnoresAnnouncementOnNodeWithoutReplica` and `RestoreKeepsSnapshotsOfRefusedRecovery` of `RecoveryLossTest`. `AnnouncedLossTest` checks that the announcement of a completed recovery is still adopted, in three orders of reports.
