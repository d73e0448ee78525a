# K274: a reader kept the state of every inode that it had looked up

**Found by** an independent test of the mount (model-run).

**Symptom.** A read-only mount grew by 36 MiB for 120,000 deleted files.

**Cause.** `SizeNotifier::RecordForget` had no caller.

**Fix.** `FUSE_FORGET` calls it. The kernel forgets no inode that has a request in progress.

**Test.** `test_reader_keeps_forgotten_inodes`.
