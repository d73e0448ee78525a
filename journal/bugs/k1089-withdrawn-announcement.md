# K1089: a restore deleted the snapshots of a refused forced recovery

**Found by** an independent test of the operator's tools (model-run). It came from the fix of [K954](k954-refused-recovery-deletes-snapshots.md), and includes the rest of K1008.

**How it showed.** The leader, or a chunkserver without a replica, was killed while a forced recovery waited, and stayed down. The recovery was refused, and all members returned. A later restore deleted the intact snapshot.

**Cause.** A recovery announces its lost snapshots in the summary, and a refusal withdraws them in the next one. A stopped process kept the announcement, and a restore adopted it from any summary.

**Fix.** The announcement names the initial writer epoch that the recovery would store (F4). A restore adopts it only when a record from before the restore has at least that epoch, or a replica's record is lost.
A replica saves its record before it serves, so no forked history is served without the deletion, and nothing has to wait. While chunks are unverified, the new summaries keep the announcement for later leaders.

**Rejected.** Trusting only the sources' summaries leaves K1008, and ignores evidence if a source is lost after the recovery.

**Tests.** `RestoreIgnoresAnnouncementOnNodeWithoutReplica` and `RestoreKeepsSnapshotsOfRefusedRecovery` of `RecoveryLossTest`. `AnnouncedLossTest` checks that the announcement of a completed recovery is still adopted, in three orders of reports.

## A later recovery, or a lost record

**Found by** reading that fix. `WithdrawnAnnouncementTest` then showed both cases, in both orders of reports: the restore deleted the snapshot.

**Cause.** Those two also confirm an announcement, and nothing recorded its withdrawal. Summaries have no order, so one without the announcement could have been the earlier one.

**Fix.** Each announcement has an ID, which the cluster record stores first. A chunkserver's summary lists the IDs of the recoveries that have ended, whose result is in its lost snapshots. A new leader ends all stored IDs.
A restore drops an announcement that any summary shows as ended. It adopts a confirmed one only once every node has reported, and the volume waits until then.

**Rejected.** Confirming only with the exact writer epoch leaves the lost record. Putting the term into the summary would make every disk rewrite it after each election.

**Cost.** One transaction for each forced recovery that deletes snapshots, and one range in the summary for each restore that such a recovery followed.

## The leader's summary

**Found by** checking this file's claim that no fix could decide a refusal that no disk has saved. The leader knows of it, and saves a summary of its own, which omitted the ended IDs.

**Fix.** A leader's summaries list them too, and `metadata restore` collects them. A standby cannot know which recoveries are in progress, and lists none.
The list of a summary that is older than the backup is ignored, because the backup may be of another history and lack those recoveries' results.

**Cost.** One range in the controller's file.

**Tests.** The two enabled tests of `UnsavedRefusalTest` fail without it.

**What remains.** Let no remaining disk have saved a summary since the announcement, let no leader's summary count, and let a replica have lost its record. A recovery that has completed, and one that was refused, then leave the same bytes in all that a restore reads.
A leader saves its summary once a second, so that takes the loss of etcd within that second, or of the state directory, or a later backup with a higher version than that summary's.
The restore deletes the snapshots, whose loss the operator has accepted, because after a completed recovery they would have wrong contents.
`RestoreKeepsSnapshotsWithoutEvidenceOfTheRefusal` is expected to fail.
