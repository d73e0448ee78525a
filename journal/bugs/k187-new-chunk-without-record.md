# K187: a new chunk was never verified after a crash and a restore

**Found by** an independent test of recorded histories (model-run).

**Symptom.** All nodes crashed within a second of a resize. After a restore, the new chunk had "fewer than two known replicas", although three ran.

**Cause.** Nodes saved a new chunk's record only after a delay, while the chunk already acknowledged writes.

**Fix.** They save it at once, and vote only afterwards. A new chunk serves a few syncs later. Rebuilding the record from the reported replicas
was rejected: nothing would tell a learner or an obsolete replica from a member.

**Test.** `RestoreAfterCrashTest.ChunkSurvivesACrashRightAfterItsFirstWrite`.
