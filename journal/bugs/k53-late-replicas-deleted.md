# The only replicas on late nodes were deleted after a restore

**Found by** an independent test of the operator's tools (model-run), in three ways.

**Symptom.** Three nodes that started after a restore had the only copies of acknowledged writes. Their replicas were deleted once
the chunk had been created again by a repeated resize or a forced recovery, or once its restored members had been replaced.

**Cause.** A replica was kept only if the chunk's current members proved that it was *later*. Each of the three changes removes that
proof, and its absence counted as "obsolete".

**Fix.** The burden of proof is reversed (`restored_replicas.cc`). A replica whose seal is below the restore's epoch floor is deleted only if
a current member shows that the chunk has had the replica's membership: it is the newest member in the replica's last record, or it was added
after that record with no restore in between. Otherwise the replica is retained. Placement does not overwrite it, and does not use a node that has not reported.
A repeated resize is now refused while a node that joined after the backup has not reported ([K10](k10-restore-undoes-resize.md)).

**Options not taken.** Storing the adopted version for each chunk is exact, but the chunk record has a fixed size that older nodes decode, and
older controllers refuse unknown keys. The version of the last record cannot tell whether a replica has served since the restore, because a
record with the same members is not saved again; the seal in the store can. The first form knew only the last restore, and a second restore then explained the
late replicas. The floors of all restores are now in the cluster summary.

**Cost.** A former member that returns only after every member from before the restore was replaced, or that has lost its records, retains an
obsolete replica, with a warning, until its directory is emptied.

**Tests.** `LateNodesRestoreTest`, `HiddenForkRestoreTest.ReplacementOfTheOldMembersDeletesNoLateReplica`, and the three in
`test_restore_with_late_nodes.py`. The original form of `test_late_replica_deleted_after_members_replaced` passed with this fix alone.
Its set-up needed the chunk to serve from two removed members while the new ones were stopped, which is the wrong answer of
[K8](k8-history-before-forced-recovery.md). Since that fix the chunk waits, so the test now checks the wait, and removes the three nodes before it goes on.
