# K738: the manual's `immutable=1` made SQLite omit commits

**Found by** an independent test in the role of a database administrator (model-run).

**Symptom.** A snapshot of a database in WAL mode showed 993 of 1,500 rows, and passed `integrity_check`.

**Cause.** A read-only mount refuses locks, so the manual advised `immutable=1`. SQLite then also ignores the WAL and a rollback journal. The snapshot was complete.

**Fix.** The manual advises `vfs=unix-none&mode=ro` with exclusive locking, which omits only the locks. SQLite reads the WAL, and refuses a database that needs a rollback.
The first fix advised that for every database, and the test's control failed: a closed one in WAL mode has no `-wal` file, which SQLite then cannot create. `immutable=1` stays for those without such a file.

**Cost.** A snapshot with an interrupted transaction and a rollback journal needs a clone or a copy.

**Test.** `test_snapshot_of_sqlite_has_every_commit` takes the parameters from the manual, and covers both journal modes.
