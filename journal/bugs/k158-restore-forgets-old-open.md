# K158: A restore forgot an earlier release's open

**Found by** an independent test (model-run) of the fix for [K61](k61-resize-fences-only-writer.md).

**Symptom.** After a restore and a resize, a write of the replaced writer succeeded on a new chunk.

**Cause.** A restore declares every writer epoch after the backup to belong to a client that checks the volume's size after its open. A client of an
earlier release does not check it.

**Fix.** The forgotten open cannot succeed. Heartbeats carry the restore's floor, and a chunkserver refuses a fence below it that has no open token, which
only the earlier releases omit. A writer that had finished its open sends no fence, and continues. `282ee11` did not have the bug.

**Rejected.** Counting the skipped epochs again fences every writer that was not reopened at the next resize. Deriving the floor from the chunk's epoch
needs no message, but is wrong after a million failovers.

**Cost.** An earlier release's open that spans a restore fails with "fenced", and must be repeated.

**Tests.** `ResizeWriterEpochTest.OpenOfAnEarlierReleaseCannotFinishAfterARestore`. A test with a client of 0.1.0 went with the support for that client.
