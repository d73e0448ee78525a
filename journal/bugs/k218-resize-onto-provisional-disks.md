# K218: a resize was stored although its chunk could not be placed

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** With two nodes on missing mounts and one drained node, no writer could open the volume after a resize.

**Cause.** The check for [provisional disks](k1-chunk-on-empty-directories.md) counted the rack of a node that was drained, down or full.

**Fix.** For a creation or a resize, only nodes that accept replicas count.

**Test.** `DiskHistoryTest.DrainedNodeDoesNotAdmitAResizeOntoMissingMounts`.

**Since replaced** by the [third fix for K1](k1-chunk-on-empty-directories.md#third-fix-the-operator-supplies-the-missing-evidence), which refuses such a node, and by its tests.
