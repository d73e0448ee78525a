# K1083: a restore unlocked the target of a killed import

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** An import was killed while the guard of its new volume was pending, and the guard timed out. After a later restore, the volume could be opened, and read as zeros.

**Cause.** The volume counted as awaiting its import while it had no writer epoch or no snapshot ID. The guard had taken an ID, and a restore raises the epoch.

**First fix.** The record keeps the ID of that guard. The volume awaits its import until a later ID is taken.

**Rejected.** Clearing the mark at the import's end, and locking until then: a backup from before that end would lock a complete volume, and a repeated import would overwrite it.

**What that left.** A backup from between the volume's creation and its guard lacks that ID. If a chunk had logged the guard's marker, it looked like that of a finished import whose snapshot was deleted.
`ImportTargetTest` showed it: the volume opened, and a pending guard was listed as an ordinary snapshot.

**Second fix.** The ID itself tells. On a volume that an import has created, the guards from before its first contents get multiples of 1,024, and all other snapshots skip those. The stored ID is gone.
A restore lists no such ID without a description.

**Rejected.** The first chunk's writer epoch also shows whether an import has begun, but a forced recovery raises it. An ID that the creation reserves would cover only the first guard.

**Cost.** None. A target that was created after the backup returns as `recovered-ID`, like any volume, and is locked only once its guard is complete.

**Tests.** `ImportGuardTest.TargetWhoseGuardHasTimedOutStaysLockedAfterARestore`. `PendingGuardUnlocksNothing` and `GuardsThatHaveTimedOutUnlockNothing` of `ImportTargetTest` fail without the second fix.
