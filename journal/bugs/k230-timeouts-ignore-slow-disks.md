# K230: Two timeouts ignored slow disks

**Found by** a simulated scenario for a suspicion (model-run).

**Symptom.** On disks of 3.5 s, each write took 42 to 66 s and about eight epochs. On disks of 1.2 s, a damaged block was not repaired in 300 s of writes.

**Cause.** A serving primary gave up after a fixed 3 s. The verifier's calls had fixed timeouts, and a backup counted as lagging behind records that no member had made durable yet.

**Fix.** These timeouts include the measured disk latency. Lag is counted from the durable records. Copies between disks of 0.3 to 3.5 s already ended, as their timeouts double.

**Cost.** A call to a slow backup can hold checkpoints for up to 37 s, or until writes wait for them.

**Tests.** `SlowRecoveryTest.WritesOutlastTheStallTimeout`, `SlowRecoveryTest.BlockIsRepairedDuringWritesToSlowDisks`.
