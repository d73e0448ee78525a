# K165: a resize failed during an upgrade from 0.1.0

**Found by** an independent test of upgrades and the operator's tools (model-run).

**Symptom.** With an upgraded controller and chunkservers of 0.1.0, each resize failed after 60 s.

**Cause.** [K61's](k61-resize-fences-only-writer.md) query uses a method that 0.1.0 lacks, and took the error for silence.

**Fix.** It counts as an unknown epoch, so the new chunks start at the volume's, as in that release.

**Test.** None is left: chunkservers of 0.1.0 can no longer join a cluster.
