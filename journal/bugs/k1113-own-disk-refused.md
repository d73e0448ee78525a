# K1113: a node's own disk with a damaged identity file was refused (narrowed)

**Found by** the simulator: [seed 89682](k923-k925-simulator-failures.md#later-runs), and five seeds of [K1206](k1206-restore-beside-damage.md).

| Case | Cause | Fix |
| --- | --- | --- |
| The disk was admitted after a rollback in place, and has not stored the replica of a new chunk | Its log has the file ID of its original, and nothing that the original's lacks | Its summary counts if it names the current disk ID, which the original's cannot |
| The disk, or a copy of its files, is from after a restored backup | The restored record has the earlier file ID. Only the directory's own summary could show the change, and that was damaged too, or had the same disk ID | Every summary has each node's file ID, so that of another node or a controller counts |

**Cost.** Nine bytes for each node in the summary.

**What is left.** With the summary damaged too, a disk that was rolled back in place has the same evidence as its original under a mount point. Admitting both would erase the original, and give up the current disk's replicas.

**Tests.** `RolledBackDiskOfANewChunkIsAdmitted` and `DiskFromAfterTheBackupIsAdmittedWithoutItsSummary` of `DamagedIdentityTest` fail without the fixes. `RolledBackDiskWithoutSummaryIsAdmitted` is expected to fail.
