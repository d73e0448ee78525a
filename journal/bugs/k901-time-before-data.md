# K901: the time of an overwrite was stored before its data

**Found by** an independent test of the mount's fixes (model-run). It is a regression of [K737's fix](k737-stale-modification-time.md).

**Symptom.** On a link of 25 Mbit/s, a snapshot or a reader had a file's final modification time with 8 MiB of old data. `rsync` copied that, and skipped the file from then on.

**Cause.** The timer, `fsync`, `syncfs` and `close` journaled the time in memory without waiting for the file's writes.

**Fix.** All of them use `InodeTable::CommitTimesAfterWrites`, which notes the time, waits for the file's writes, and journals the noted time. `rsync` compares whole seconds, so the timer also waits for writes that start meanwhile in the same second.

**Rejected.** Making overwrites dependencies of the next journal entry. A stalled chunk would then stop the commits of all files, and on a full cluster the deletions too.

**Cost.** `fsync`, `syncfs` and `close` after an overwrite write the data and the entry in sequence, not in parallel. `fdatasync` is unchanged. Not measured.

**The other records.** That first fix left the time in every other record of the inode: of a `chmod`, an append, a truncation, a link, a rename, the unmapping of a hole, and a dump.
Now the first overwrite pins the file's stored times in `JournalWriter`, which puts them into each record of that inode that it encodes (F6). Only `CommitTimesAfterWrites` advances or unpins them.
So the time of an append beside an overwrite is also stored up to 2 s later. The cost is one pass over each transaction's records, which was not measured.

**Left.** Two writes in one second with an `fsync` between them differ only in nanoseconds, as on a local file system. `rsync` needs `--modify-window=-1` to see that.

**Tests.** `FileSystemTest.TimeOfOverwriteIsJournaledAfterItsData`, `NoRecordHasTimeOfOverwriteBeforeItsData`, `SyncStoresTimeThatWasSetBetweenOverwrites` and `test_time_is_not_stored_before_overwritten_data`.
