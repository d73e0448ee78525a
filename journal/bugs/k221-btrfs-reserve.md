# K221: a full btrfs used up its own reserve

**Found by** an independent test of the store (model-run).

**Symptom.** No discard or deletion freed the disk, its node could not restart, and a failover to it never ended.

**Cause.** Each failed log write freed a part of [the reserve](k94-copy-on-write-disk.md). The node's own retries of checkpoints and copies took that space, until the log could not be written.

**Fix.** While the reserve is in use, the disk refuses all writes but those of the log and of block tables. A discard needs the latter, so they may use half of the reserve.

That was not enough for a disk that filled during the log's first lap: btrfs keeps a preallocated extent until all of it is replaced. So the data directory also gets `NOCOW`,
which new files inherit. A log that was copied there or has a snapshot can still use up the reserve in its next lap.

**Failed attempt.** A reserve for a whole lap of the log. It took so much of a small disk that no volume could be created there. In the open case, the reserve went in one burst of 16 MiB,
and the retries before it wrote about 0.5 MiB a second, so refusing payloads earlier would only delay it.

**Second attempt.** With the node stopped, the copied log was rewritten with `dd` into a new file of the data directory, which inherits `NOCOW`. The `copied-log` case then passed, in one run.
The chunkserver does not do that by itself. The new file has another inode number and creation time, so the controller takes it for a copied directory, whose failovers can [wait for a witness](k651-wait-for-a-dead-writer.md).
It also needs a log's free space, and does not help after a later snapshot of the file system.

**Cost.** btrfs keeps no checksums of those files; the store has its own. After a full btrfs, data is written again only once about 4 MiB are free beside a complete reserve.

**Tests.** `test_full_btrfs_backup_exhausts_its_reserve` and `test_full_btrfs_backup_blocks_failover`.
