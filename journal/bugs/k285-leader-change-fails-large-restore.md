# K285: a change of leader failed a large restore

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** On an overloaded machine, a standby preempted a leader that had just restarted and was restoring over 20,000 chunks. The command failed with
"page 6 of the backup arrived without the earlier ones", and the metadata stayed partly restored.

**Cause.** The command sent only its last page to the new leader.

**Fix.** It sends the whole backup again, up to twice. The preemption itself remains possible.

**Test.** `test_leader_change_fails_large_restore`.
