# K612: a repeated import failed with "already exists"

**Found by** an independent test of snapshots (model-run), once in 1,081 imports.

**How it showed.** An import was killed during a failover, and repeated at once. The next attempt worked.

**Cause.** Inferred, since it was not reproduced: the killed import's volume or guard was stored after the repetition had listed the snapshots. A kill between the imported snapshot and the guard's deletion gave the same message.

**Fix.** An import that finds its volume or guard taken lists again, up to 8 times. One that finds the stream's snapshot behind a guard deletes the guard, and succeeds.

**Cost.** None.

**Tests.** `test_repetition_finishes_import_that_has_its_snapshot`, `test_import_takes_over_guard_that_appears_after_its_list`.
