# K1022: the rename of a directory returned before a dead process's queued writes

**Found by** an independent test of the file daemon's fixes (model-run). [K960's fix](k960-rename-passes-writes.md) covered only the renamed inode.

**Symptom.** After `staging` had become `final`, a reader saw old pages of `final/table`, which changed later.

**Cause.** The reply waited for no other file's writes. The same held for a removal and for a new marker file.

**Fix.** Before it answers a change of a name or a mode, the daemon polls the sockets of the channels that have changes in progress, and waits for those that have ended.

**Cost.** One `poll` for such a call beside writes, and a counter for each write. Not measured. If a dead process has a write in an unavailable chunk, all such calls wait for it.

**Test.** `test_directory_rename_follows_writes_of_killed_process`.
