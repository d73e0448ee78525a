# K1014: A snapshot's read waits for a member that lags (open)

**Found by** an independent test of the fix of [K279](k279-full-member-with-last-good-copy.md) (model-run).

**Cause.** V7 repairs only the present contents. `BlockRepairer::CopyFromSources` skips it for a snapshot.

**Proposed fix, not tried.** A frozen layer never changes, so the lagging member's copy of that snapshot can go to `RepairSnapshot`, limited to the damaged ranges.

**Test.** `SnapshotRepairTest.DISABLED_FullMemberWithTheLastGoodCopyServesASnapshot` is expected to fail.
