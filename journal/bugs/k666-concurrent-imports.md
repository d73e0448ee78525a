# K666: concurrent imports unlocked a partial volume, or locked one for ever

**Found by** an independent test of backups (model-run).

**How it showed.** With two overlapping imports, each paused once, a half-imported volume opened. In another order, `unfinished-import.reverted` stayed without its guard, and every read waited.

**Cause.** The guard's deletion had no condition, and the two snapshots were deleted separately. The leader recognized a guard by its exact name, and the chunks by its prefix.

**Fix.** The deletion needs the claim of [K665](k665-import-by-name.md), and removes both in one transaction. An importer's open names the epoch that it has listed. `FindImportGuard` is the only definition, so a repeated import also removes what 0.3.0 has left.

**Cost.** None.

**Tests.** `test_concurrent_imports_leave_no_partial_contents`, `test_concurrent_repetitions_leave_volume_readable`, `ImportClaimTest`.
