# K906: a failed allocation still deleted the readers' open files

**Found by** an independent test of the mount's fixes (model-run).

**Symptom.** A reader lost its deleted open file after a `fallocate` that failed anyway, if the writer had a large deleted file open.

**Cause.** K812's fix deletes the files that are kept for readers only if the request could then fit. Its estimate counted every orphan, including those that the writer has open and cannot delete.

**Fix.** It counts only the orphans for which `InodeTable::IsKeptOnlyForReaders` holds.

**Cost.** None on the data path.

**Test.** `test_failed_allocation_keeps_readers_file_beside_writers_orphan`.
