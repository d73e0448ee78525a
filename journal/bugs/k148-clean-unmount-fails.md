# K148: A clean unmount ended with status 1

**Found by** an independent test (model-run) of the fixes for [K75](k75-unbounded-discards.md) and [K122](k122-lost-discards.md).

**Symptom.** A mount that had changed nothing exited with 1 if the volume was mounted elsewhere right after its `umount`.

**Cause.** `TrimFreeSpace` continues for 2 s after the unmount. Its fenced discard becomes the write queue's failure, which `Close` returns.

**Fix.** A discard of free space is no longer one of the queue's requests, so its failure is not the mount's. The exit status depends only on the final sync.

**Cost.** None: the next mount repeats such a discard.

**Tests.** `test_clean_unmount_fails_during_trim` and `DiscardTest.FencedTrimIsNoFailure`.
