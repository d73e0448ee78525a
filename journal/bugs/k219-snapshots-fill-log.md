# K219: snapshots filled a small log

**Found by** an independent test of the store (model-run).

**Symptom.** With no fault, large writes hung on an idle cluster. Backups with smaller logs than their primary could not even seal, so their chunks stayed unavailable.

**Cause.** A replica's snapshot stays in the log, and the limit on replicas assumes 512 bytes. But the request table of a burst took 64 KiB until the chunk's next write, and
the generations of a scattered chunk 5 to 15 KiB.

**Fix.** The snapshot has the differences between request IDs, as runs: a few bytes for a burst, and about a byte for each ID at worst. When the snapshots grow too large,
a checkpoint rewrites its whole table, which leaves one generation.

**Cost.** In that state, up to 20 MiB of writes for a checkpoint.

**The rest.** Bursts whose IDs alternate at random between two chunks still left 3 KiB each, and 40 idle chunks like that filled a log of 1 MiB. When the snapshots grow too large,
a checkpoint now writes its table to an overflow file. That costs a file and two syncs, and a replica whose file is lost must be rebuilt.

**Rejected.** Refusing such a checkpoint would keep the record that shrinks the table out of the log. A record that only advances `completed_below` needs a writer that is still alive.

**Tests.** `SnapshotSizeTest`, `RequestTableFileTest`, `test_request_tables_fill_log` and `test_snapshots_exceed_small_logs`.
