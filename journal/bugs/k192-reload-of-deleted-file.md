# K192: a truncation and a deletion crashed a reader

**Found by** an independent test (model-run) of the fix for [K73](k73-reader-errors.md).

**Symptom.** A read-only mount ended with `SIGSEGV` when the writer deleted a file just after truncating it.

**Cause.** The lookup of a reload names an inode without a directory entry, and the reply assumed that it still existed.

**Fix.** The reply tests that.

**Test.** `test_truncate_and_unlink_crashes_reader`.
