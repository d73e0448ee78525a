# K181: a damaged store prevented a forced recovery

**Found by** an independent test of upgrades and the operator's tools (model-run).

**Symptom.** With one member wiped and one store damaged, `force-recover` found no chunk to recover. The store waited for the chunk.

**Cause.** A member counted as lost only if its node was up, and a node with a damaged store never is.

**Fix.** It counts as lost, and needs `--discard-replicas-on`. Its store is still not erased, as it may hold other volumes. If its rack is needed,
the error and the runbook say to empty the directory.

**Test.** `DiskHistoryTest.DamagedStoreBesideWipedMemberNeedsAForcedRecovery`.
