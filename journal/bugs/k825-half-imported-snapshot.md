# K825: After a restore, a repeated import unlocked a half-imported volume

**Found by** an independent test of the operator's tools (model-run), which lost etcd in the middle of commands.

**Cause.** The temporary snapshot of a cancellation was pending, so no marker had described it as an import's. The restore listed it as an ordinary `recovered-ID`, and the next import took any ordinary
snapshot above the guard for the completely imported one.

**Fix.** Above a live guard, a restore lists no snapshot without a description. Such a snapshot was never acknowledged, and the repeated import takes it again.

| Rejected | Why |
| --- | --- |
| List no undescribed snapshot at all | The sole survivor of a forced recovery can have an acknowledged snapshot's cut without its description |

**Cost.** None.

**Test.** `test_repeated_import_reverts_to_half_imported_snapshot`.
