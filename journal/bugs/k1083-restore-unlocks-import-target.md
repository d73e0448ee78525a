# K1083: a restore unlocked the target of a killed import

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** An import was killed while the guard of its new volume was pending, and the guard timed out. After a later restore, the volume could be opened, and read as zeros.

**Cause.** The volume counted as awaiting its import while it had no writer epoch or no snapshot ID. The guard had taken an ID, and a restore raises the epoch.

**Fix.** The record keeps the ID of that guard. The volume awaits its import until a later ID is taken.

**Rejected.** Clearing the mark at the import's end, and locking until then: a backup from before that end would lock a complete volume, and a repeated import would overwrite it.

**Limit.** If the backup is from the moment between the volume's creation and its guard, and one chunk has logged the guard's marker, the restore still unlocks the volume. The chunks then look like those of a finished import whose snapshot was deleted.

**Test.** `ImportGuardTest.TargetWhoseGuardHasTimedOutStaysLockedAfterARestore`.
