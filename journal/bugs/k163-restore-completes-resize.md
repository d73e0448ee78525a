# K163: a resize that a restore completed fenced the only writer

**Found by** an independent test of recorded histories (model-run).

**Symptom.** A resize failed because etcd was lost. After the restore the volume had the new size, and the first request to a new chunk fenced the writer.

**Cause.** The nodes had saved the announced size. Chunks for an adopted size were created without [a resize's query](k61-resize-fences-only-writer.md), at the restore's floor.

**Fix.** The creation of any chunk of a restored volume now waits for that query, to chunk 0, which every open fences. That also covers a creation that the
restore interrupted. Such chunks are not created until chunk 0 serves.

**Test.** `ResizeWriterEpochTest.ResizeThatARestoreCompletesFencesNoWriter`.
