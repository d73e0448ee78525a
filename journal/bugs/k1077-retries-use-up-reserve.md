# K1077: repeated changes of names used up the reserve of full disks

**Found by** an independent test of the clients (model-run).

**Symptom.** On a full cluster with logs of 16 MiB, programs created a temporary file, failed to write it, and deleted it. After about 124,000 attempts, they and every `rm` hung.

**Cause.** A regression of K732's fix. Only writes of data failed on a full cluster. Every other change went to the journal, which may use the disks' reserve. Without dumps, the journal no longer reused its regions, and grew into unwritten blocks.

**Fix.** Once a write has lacked space, the writer counts its journal's growth. From 128 KiB on, a change that frees nothing first asks whether the journal's chunk is still full, and then fails with `ENOSPC`.
Deletions, renames over another name, truncations, hole punches and additions to the owner's permissions are never refused. The mount and the file daemon share that check.

**Rejected.** Dumps on a full cluster would bound each journal only at 8 MiB plus four times its metadata, and thousands of volumes share the reserves.

**Cost.** While the journal's chunk is full, creations, renames, other changes of attributes and overwrites in other chunks fail after about 400 changes. Each failure costs one request.

**Second fix.** Each new writer had its own 128 KiB, and each hole punch with an `fsync` added about 110 bytes, even if it freed nothing. 20,000 such punches took 2.1 MiB, and 20 writers 4 MiB.
A small dump is now due on a full cluster too, so the journal reuses its regions. It is due only within 64 KiB after each multiple of two to four times the metadata's size.
So few volumes dump at the moment when the disks fill up, which was the objection above, and the rule needs no state of earlier writers.

Refusing such punches was not built: the file system cannot tell whether a mapped range stores anything.

**Still open.** A dump of over 4 MiB could itself [use up the reserve](k732-dump-on-full-cluster.md), so such a journal still grows. A smaller one can take 512 KiB, or up to eight times its metadata, and all volumes share the reserve.

**Tests.** `FullClusterTest`, `test_temporary_files_block_deletions`, and `JournalGrowthTest`, whose two cases fail without the second fix. `SyncedHolePunchesBesideLargeMetadata` is the expected failure.
