# K67: SQLite lost commits when a mapped page could not be written back

**Found by** an independent test of the mount with databases (model-run).

**Symptom.** SQLite in WAL mode had 60 of 110 committed rows after the cluster was full and the mount's lease lapsed once. No call had failed.

**Cause.** When the lease lapses, the kernel writes back the dirty pages of the `-shm` mapping and drops them. On a full cluster the mount refused that write
like a new one. The kernel marks a page clean whatever the result, so the next access loaded an older WAL index, and SQLite overwrote its later commits.

**Fix.** A write-back uses the cluster's reserve, as accepted writes do, and waits if that is exhausted. If it cannot be stored, as in a hole of a
full volume, the mount fails.

The request's flag for write-backs was not used to select them. A failed `write` to a cached page also makes the kernel load that page again. So the rule covers every write
within the size of a cached file. A write that extends the file can still get `ENOSPC`, which SQLite handles.

**Cost.** A program that changes a hole of an `-shm` file on a full volume stops the whole mount. SQLite allocates before it maps.

**Tests.** `test_mapped_page_that_cannot_be_stored_fails_the_mount` fails without the fix. `FileSystemTest.WriteBackUsesTheReserveOfAFullCluster` covers the reserve, and the
reproduction with SQLite now has all 110 rows.
