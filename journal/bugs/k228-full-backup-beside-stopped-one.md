# K228: A full backup and a stopped one blocked reads and discards

**Found by** a simulated scenario for a suspicion (model-run).

**Symptom.** Writes arrived as the backup with space failed. One epoch then failed after another. 104 of 256 variants of the scenario failed.

**Cause.** The primary took 1 s to notice, and admitted more than the full backup could log. No floor covers those records, so that backup could start no epoch.

**Fix.** While one backup is low on space, the primary admits only a quarter of that one's largest record beyond what the other has. A step of the other's catch-up renews that amount, so writes do not wait for a whole copy.

**Cost.** Such a chunk has at most 8 MiB, or one record, in flight.

**Still open.** One of 23 variants that were rerun still fails. There another program fills the disk at the instant of the failure, with 10 MiB in flight to a log of 16 MiB. Those records may have been
acknowledged, so they cannot be dropped, and their second copy has no space. The chunk waits for space or for the third member. Many chunks at their limit could add up to the same.

Reads stopped too, because the primary released its epoch after 3 s, and the full backup could start no other. It now keeps the epoch. A discard still cannot become stable, and a failover still waits.

[The limit on a mount's queue](k1075-queued-writes-on-full-disks.md) does not help: 6 of the test's 10 variants fail with it. It follows the free space, which here disappears at once, and binds only file systems.

**Rejected.** Limiting the writes in flight: one record can exceed the log's reserve, and all primaries share that reserve. Starting without the payloads would serve reads of writes that only one disk has.

**Tests.** `FullBackupTest`, `FillingBackupTest.PrimaryKeepsServingReads`, and the expected failure `expected_failure_K228_full_backup`.
