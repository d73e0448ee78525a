# K1092: the discard that cancelled a write did not restore the witness

**Found by** an independent test of the fix of [K1005](k1005-diverged-third-member.md) (model-run), which introduced it.

**How it showed.** On full disks, two overlapping writes and a discard were submitted together. The writes were cancelled, and the discard was acknowledged. A later merge waited for the third member, although the writer ran.

**Cause.** Only a request that was first sent after the failure counted, because an earlier attempt has a lower `completed_below`.

**Fix.** A request that depends on the failed write counts too: any of its attempts is admitted only once that write is committed or excluded.

**Limit.** A failed write that no later request overlaps still needs a request that is first sent afterwards. The row of K651 names that wait.

**Test.** `AcknowledgedDependentOfFailedWritesRestoresTheReport` fails without the fix.

**A later test.** An independent test of the core (model-run) cancelled 1 to 20 writes with 1 to 5 discards before a witnessed merge, and 4 of 4 cases passed.
