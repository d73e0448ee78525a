# K48: a new primary forgot the chunk's damage

**Found by** an independent test of real processes (model-run).

**How it showed.** After a restart of its primary, a damaged chunk was reported as healthy while its bytes stayed unreadable.

**Cause.** The damage was one offset in the memory of one epoch.

**Fix.** Each replica keeps its known damage in its snapshot (V2). A failed repair has read the block on every member that is in sync,
so each of them knows. A primary reports the chunk as damaged while it has any, and retries the repair at most 4 s apart.

**Cost.** Up to 1 KiB in a snapshot. Status can show repairable damage for the moment that its repair takes. Three replicas that all
differ with valid checksums are still remembered for one epoch only.

**Tests.** `DamageTest.StatusReportsDamageAcrossEpochsAndRestarts`, `CorruptionTest.KnownDamageOutlastsRestartAndEndsWithOverwrite`.
