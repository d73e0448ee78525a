# K264: a standby that had missed a rollback of etcd led with mixed metadata

**Found by** an independent review of the operator's tools (model-run), as a lead. A unit test then showed it.

**Symptom.** etcd and all disks returned to snapshots while a standby was paused or cut off. Once etcd had passed its old revision, the standby resumed its watch,
and later led. It listed 16 volumes of the abandoned history, and lacked 16 live ones.

**Cause.** Only another cluster ID or restore floor counted as another history.

**Fix.** Each rollback is followed by a new term, which skips a random range of versions. A cluster record from the watch must be of the cached term, or the first write of
the next one. Otherwise the standby reloads. A new leader also requires its cached cluster record to equal the stored one.

**Test.** `RestoreTest.StandbyThatMissedARollbackOfEtcdReloads`.
