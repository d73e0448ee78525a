# K1360, K1361: a restore undid a forced recovery although it had the `.recovery` file

**Found by** an independent test of the operator's tools (model-run), on real processes. Both take the faults of [K1230](k1230-k1233-ignored-recovery-evidence.md). The cluster became healthy, and served the earlier data.

| ID | Trigger | Cause | Fix |
| --- | --- | --- | --- |
| K1360 | The recovery followed an earlier restore of the same backup | The summary could be a rehearsal's, so its recovered chunks were ignored with its deletions | None: it is open |
| K1361 | The command was killed after its commit | The file had only the summary from before, and a repetition found nothing to recover | Each `force-recover` of a volume that has had one saves the summary |

A saved summary also no longer replaces one with a later forced recovery, as a command on an outdated etcd could have done.

**Rejected.** Adopting such a summary's writer epochs too. The file has one for every volume, so one rehearsed recovery could stop them all.

**Failed attempt for K1360.** The chunks waited whether or not the earlier restore was confirmed. A rehearsal's record then stopped a real restore for good ([K1450](k1450-rehearsed-recovery-stops-restore.md)), so that was undone.
The two records have the same contents. Not tried: let such chunks wait without publishing them in the summaries, and offer an exit that keeps all three replicas.

**Tests.** The `repeated-command` variant of `test_restore_serves_history_before_forced_recovery` fails without the fix of K1361. `RecoveryEvidenceTest.RecordFromAfterAnEarlierRestoreStopsTheEarlierHistory` is expected to fail.
