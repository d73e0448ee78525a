# K1014: A snapshot's read waits for a member that lags

**Found by** an independent test of the fix of [K279](k279-full-member-with-last-good-copy.md) (model-run).

**Cause.** V7 repaired only the present contents. `BlockRepairer::CopyFromSources` skipped it for a snapshot.

**Fix.** The primary reads the lagging member's version as of that snapshot, and writes it to the layer if it has the checksum of the layer's table entry.

**Still open.** If the table entry is lost too, the read waits. For the volume, two histories are then equal on all three disks up to the member's missing records: the block was overwritten after the member began to lag, or its neighbor was.
For a snapshot, the member's layer could be taken on trust. That was rejected without being built: a member that has not caught up may hold another cut of that ID after a forced recovery.

**Tests.** `SnapshotRepairTest.FullMemberWithTheLastGoodCopyServesASnapshot`, and the expected failure `FullMemberWithTheLastChecksumServesASnapshot`.
