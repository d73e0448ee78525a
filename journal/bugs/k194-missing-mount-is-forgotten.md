# K194: a restore or an upgrade hid a missing mount

**Found by** an independent test (model-run) of the second fix for [K1](k1-chunk-on-empty-directories.md).

**Symptom.** A chunk was again rebuilt onto two empty mount points, if a restore came between them or the chunkservers had been upgraded before the controllers.

**Cause.** A disk that had registered before was established ahead of the check for its mount. And only a registration carried the location, which an earlier leader ignores.

**Fix.** The check comes first. A complete report has the location too, and the leader stores it if it has none. That costs one write for each upgraded node.

**Test.** The variant `restore` of `test_chunk_is_rebuilt_onto_missing_mounts`.

**Since replaced** by the [third fix for K1](k1-chunk-on-empty-directories.md#third-fix-the-operator-supplies-the-missing-evidence), which refuses such a node, and by its tests.
