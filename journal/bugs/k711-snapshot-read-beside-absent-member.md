# K711: a snapshot's read fails as corrupt while the good copy's node is only down

**Found by** an independent test of snapshots (model-run).

**Symptom.** A block was damaged on two replicas, and the third node was down for 5 s. A read of the volume waited, and one of the snapshot failed with `corrupt data`.

**Cause.** The repairer counted its sources as exhausted also when an absent member might have the block.

**Fix.** The read fails only if no absent member may have the block.

**Failed attempt.** Not counting the sources as exhausted then failed 21 scenario tests: a copy must pass on the damage in that state (V3).

**Cost.** Such a read waits for the member, as one of the volume does.

**Tests.** `test_snapshot_read_fails_beside_absent_member`.
