# K188: after a restore, a forced recovery stopped unrelated chunks

**Found by** an independent test of recorded histories (model-run).

**Symptom.** Two disks were replaced and their chunk was recovered. After a restore, a chunk with three intact replicas waited for those two disks.

**Cause.** Any forced recovery since the backup makes a chunk wait for disks that may have a later record, even those that were gone before it.

**Fix.** If every member holds its replica, only disks that were replaced after the last forced recovery count. An earlier forced recovery is then missed
only if its source was rolled back and its new members have lost their disks.

**Test.** `RestoreAfterCrashTest.DisksReplacedBeforeAForcedRecoveryStopNoOtherChunk`.
