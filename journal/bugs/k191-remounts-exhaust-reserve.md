# K191: each new mount used more of a full cluster's reserve

**Found by** an independent test of databases on the mount (model-run).

**Symptom.** After ten jobs that mounted, copied until `ENOSPC` and unmounted, syncs and `rm` hung.

**Cause.** A mount learned that a chunk was full only from a refused write, by when it had accepted 16 MiB.

**Fix.** A writer's mount asks every chunk at its start, and waits up to 2 s for the answers.

**Cost.** One request for each chunk. On a full cluster, a new mount's first write fails at once.

**Test.** `test_remounts_exhaust_reserve`.
