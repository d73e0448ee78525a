# K737: an overwritten file kept its old time while it was open

**Found by** an independent test in the role of a database administrator (model-run).

**Symptom.** `rsync --archive` of two snapshots of MariaDB skipped the changed tables, and the copy had the earlier balances. A reader, and the successor of a killed mount, showed the old time too.

**Cause.** An overwrite or a hole punch changed the time only in the writer's memory. Only `fsync`, `syncfs` and `close` journaled it, and a database uses `fdatasync` on files that stay open.

**Fix.** `InodeTable::MarkModified` journals the time beside the write if the stored one is over 1 s old, and otherwise a timer does so within 1 s. The mount and the file library share that.

**Rejected.** Letting `fdatasync` wait for the entry. An entry waits for earlier appends to all files, so a stalled chunk would stop commits on healthy ones. POSIX does not require it.

**Cost.** Up to two records of 72 bytes a second for each file that is overwritten. No commit waits for them. Not measured.

**Tests.** `FileSystemTest.TimeOfOverwriteIsJournaledWithoutRequest` and `test_modification_times.py`, whose wait is now 10 s instead of 45 s.
