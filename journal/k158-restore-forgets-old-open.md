# K158: A restore forgot an earlier release's open

**Found by** an independent test (model-run) of the fix for [K61](k61-resize-fences-only-writer.md).

**Symptom.** After a restore and a resize, a write of the replaced writer succeeded on a new chunk.

**Cause.** A restore declares every writer epoch after the backup to belong to a client that checks the volume's size after its open. A client of an
earlier release does not check it.

**State.** Open, and no fix was tried. `282ee11` does not have it. The test needs `CLEAT_OLD_BUILD`.

**Test.** `test_restore_forgets_open_of_old_client`, an expected failure.
