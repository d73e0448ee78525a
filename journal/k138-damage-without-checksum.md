# K138: a damage mark without a checksum overwrote the last good copy

**Found by** an independent test of the fix of [K129](k129-damage-mark-overwrote-good-block.md) (model-run).

**How it showed.** As K129, for a block from before the upgrade, a block of zeros, or a table sector that had missed a write.

**Cause.** The source has no trustworthy checksum in these cases, and the receiver then took the mark.

**Fix.** A receiver takes such a mark only over a hole or over damage. Otherwise it refuses the copy, and keeps its data.

Blocks of zeros are [compared since](k169-guessed-checksums.md). So are blocks from before the upgrade, by their CRC32C, unless that is the one of
[self-checking pages](k46-self-checking-pages.md) or occurs twice in its table page. A refused copy was repeated without a delay, and now waits for 500 ms.

**Still open.** Nothing is lost, but in the other cases the chunk is unavailable until the lost disk returns or an operator forces a recovery. No safe rule can serve the block.
Take a sector that has missed a write. In one history that write changed only a neighbor. In another it changed this block too, and the disk dropped the block's write with the sector's.
Both leave the same bytes on both surviving disks, and in the second the receiver's block is outdated.

**Rejected.** Taking the mark, which makes the rest of the chunk available. The lost member may be only unmounted. When it returns it would copy the mark too, whereas now it and the lagging member restore everything.

**Tests.** `DamageTest.LaggingMemberRefusesDamageThatItCannotCompareWithItsOwnBlocks`.
