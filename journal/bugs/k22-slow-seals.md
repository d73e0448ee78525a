# K22: Slow seals never finished

**Found in** the project's journal, and then shown on real processes.

**Symptom.** With 550 ms for each disk operation, no new epoch ever served.

**Cause.** The local seal, the remote seals and the start had 1 s together, and before the merge that timeout never grew.

**Fix.** The local seal and the merge each count as progress. The timeout of the seals doubles after each failure, up to 5 s. It is separate from that of the later
steps, which a partition must not inflate.

**Cost.** After several failed epochs, a primary whose peers answer pings but no seals keeps its epoch for up to 5 s.

**Tests.** `SlowRecoveryTest.SealsOutlastTheFirstTimeout`, `test_slow_seals_never_finish`.
