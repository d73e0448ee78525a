# K510: A scrub did not repair a snapshot that differed with valid checksums

**Found by** a review of the known limits (model-run).

**Cause.** A snapshot's repair replaced only the blocks that were known to be damaged.

**Fix.** It replaces each block that differs, in the layer that owns it. A snapshot with a difference is compared whole, not only by its changes, and once more after the repair: a member of 0.3.0 accepts the repair and ignores it.

A snapshot never changes, so a repair also adds any intact byte of a peer's fragments to the local ones.

**Tests.** `SnapshotRepairTest.RepairCombinesFragments`, `SnapshotRepairTest.ScrubRepairsBackupThatDiffersWithValidChecksums`, `test_snapshot_of_replaced_image_serves_stale_data`.
