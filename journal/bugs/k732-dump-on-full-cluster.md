# K732: on a full cluster, a metadata dump took the reserve

**Found by** an independent test of the mount (model-run).

**Symptom.** With 110 MiB of metadata, `rm -r` stopped after 16,000 of 28,000 entries, and every later `rm` hung.

**Cause.** Deletions make a dump due, because it would shorten the journal. It went to the unwritten region and used up the chunkservers' reserve. The entries that free space could then not be written.

**Fix.** Once a write has lacked space, the writer starts no optional dump, and abandons one in progress.

**Left.** A dump is still required when seven eighths of the region of 256 MiB are used, and can then exceed a small reserve.

**Cost.** While the cluster is full, the journal grows, and so does the time to mount. [K1077](k1077-retries-use-up-reserve.md) limits that growth to deletions.

**Test.** `test_metadata_dump_blocks_deletions_on_full_cluster`.
