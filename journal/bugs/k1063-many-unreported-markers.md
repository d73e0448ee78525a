# K1063: unreported markers exceeded the no-ops of a witnessed merge

**Found by** an independent test of the core (model-run), on real processes.

**How it showed.** With one member down, 100 snapshots were deleted while the primary's reports were lost, and it checkpointed the markers. Both members crashed, and the backup was rolled back in place. The old primary later served the old contents of an acknowledged page.

**Cause.** The merge allowed for 64 markers ([K1000](k1000-third-member-skips-records.md)), but a round logs one for each deleted range and each description.

**Fix.** That of [K1005](k1005-diverged-third-member.md), which needs no count.

**Tests.** `ReturningMemberTest`. The original reproduction passes with the fix. It is not in the suite, because it relies on sleeps.
