# K190: a busy reader used an old mode and an old parent

**Found by** an independent test of databases on the mount (model-run).

**Symptom.** Beside other processes' `stat` calls, 878 of 8,404 opens after a synced `chmod` of a directory used the earlier mode. After 140 of 4,620
moves, `..` led to the old parent, which the fix for [K72](k72-moved-directory.md) had missed.

**Cause.** The mount took a reply for applied once it was sent. The kernel applies it only when the caller runs, and discards it if an older one came between.

**Fix.** The reload of [K73](k73-reader-errors.md) now covers every inode whose replies have differed in mode, owner or parent. The child reaches a
directory by its real path, since any other name would move it. It first looks up the earlier names, which waits for their lookups in progress.
Checking permissions in the mount would need the caller's groups and capabilities, and would not end the false `EACCES`.

**Cost.** A process start at a reader's first use of each such inode after the change.

**Tests.** `test_reader_checks_stale_permissions` and `test_reader_resolves_old_parent_beside_lookup`.
