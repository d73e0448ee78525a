# K648: the status was healthy before a replica was confirmed

**Found by** a model-run audit, and shown on real processes by an independent test of its leads.

**How it showed.** A backup restarted, the status became healthy, and the primary was killed at once. The merge needed a witness, and hung beside a dead writer or a copied directory.

**Cause.** The primary counted the follower as in sync before that had received the probe that confirms it. A node also cleared its mark of a copy only some time later. The simulator had met the second case, and skipped it.

**Fix.** The follower's status has a bit for "unconfirmed", and such a follower is not in sync. A node reports its mark until the cleared one is durable, and its chunks are degraded meanwhile. Beside an unassigned replica the mark can
stay until an operator acts, so it is not reported then. The simulator's skip is removed.

**Cost.** A restarted member is in sync one probe later, and a copy's chunks are healthy up to one heartbeat later.

**Tests.** `WitnessTest.ChunkIsNotHealthyBeforeAMemberIsConfirmed` and `HealthyCopyIsNoCopyAfterACrash`, and `test_healthy_status_precedes_confirmation` with real processes.
