# K99: damage that had been overwritten disabled floors

**Found by** an independent test of real processes (model-run).

**How it showed.** A copy met a damaged block that a client had since overwritten. The primary offered no floor from then on, so the next
failure of a backup stalled writes for 29 s.

**Cause.** A flag said that the image was damaged, and only a repair cleared it. A checkpoint had replaced the block, so none followed.

**Fix.** The flag is gone. The store's known damage (V2) takes its place, and loses each range that is overwritten or verifies.

**Cost.** None.

**Tests.** `CorruptionTest.KnownDamageOutlastsRestartAndEndsWithOverwrite`, and the reproduction `overwritten_damage_disables_floors`.
