# K196: the rollback of a node without heartbeats was not detected

**Found by** an independent test of the controller (model-run).

**Symptom.** A backup that was cut off from the controllers acknowledged a write, and was rolled back in place 15 s later. With the primary down, the write was lost.

**Cause.** The leader asked a node's peers for its log position only when it marked the node down, so [K2's](k2-undetected-rollback.md) window had no bound.

**Fix.** It asks once a second while any peer hears the node. That costs one query for each peer. The manual also understated the window: without a leader,
nothing stores positions during the last lease.

**Test.** `DiskHistoryTest.RollbackOfANodeWithoutHeartbeatsIsDetected`.
