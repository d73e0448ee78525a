# K184: a restore undid a forced recovery's fence

**Found by** an independent test of recorded histories (model-run).

**Symptom.** After a forced recovery of chunk 0, a crash and a restore, the fenced writer wrote to chunk 1.

**Cause.** The fence of the other chunks is in their records, and a node saved a record only when its members changed.

**Fix.** It saves this change too. That is not enough for nodes that were down, so after a forced recovery since the backup, verification gives each chunk the
highest initial writer epoch of its volume. It already waits for every node in that case.

**Test.** `RestoreAfterCrashTest.ForcedRecoveryStillFencesTheOtherChunks`.
