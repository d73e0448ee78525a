# K221: a full btrfs used up its own reserve

**Found by** an independent test of the store (model-run).

**Symptom.** No discard or deletion freed the disk, its node could not restart, and a failover to it never ended.

**Cause.** Each failed log write freed a part of [the reserve](k94-overwrite-lacks-space.md). The node's own retries of checkpoints and copies took that space, until the log could not be written.

**Fix.** While the reserve is in use, the disk refuses all writes but those of the log and of block tables. A discard needs the latter, so they may use half of the reserve.

**Cost.** After a full btrfs, data is written again only once about 4 MiB are free beside a complete reserve.

**Tests.** `test_full_btrfs_backup_exhausts_its_reserve` and `test_full_btrfs_backup_blocks_failover`.
