# K681: sources that stalled for 2 s made a merge delete every snapshot

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** Both sources paused between the command's listing and its execution. The command succeeded and printed no deletion, and the volume had no snapshot afterwards.

**Cause.** A source that had not answered counted as holding no snapshot. The second request also did not say which loss the command had listed.

**Fix.** The recovery of a volume that may have snapshots fails with `unavailable` unless every source has listed its replica, and the command retries. The request that executes the plan names the snapshots of the listing,
and is refused if it would delete any other.

The deletion was still stored before the wait for the sources: [K954](k954-refused-recovery-deletes-snapshots.md).

**Cost.** The command of 0.3.0 names no snapshots, so it cannot run a recovery that deletes one.

**Tests.** `RecoveryLossTest.UnansweredSurveyDeletesNoSnapshot`, `RequestMustAcceptEachLostSnapshot` and `test_unanswered_survey_deletes_all_snapshots`.
