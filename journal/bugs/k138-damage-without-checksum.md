# K138: a damage mark without a checksum overwrote the last good copy

**Found by** an independent test of the fix of [K129](k129-damage-mark-overwrote-good-block.md) (model-run).

**How it showed.** As K129, for a block from before the upgrade, a block of zeros, or a table sector that had missed a write.

**Cause.** The source has no trustworthy checksum in these cases, and the receiver then took the mark.

**Fix.** A receiver takes such a mark only over a hole or over damage. Otherwise it refuses the copy, and keeps its data.

Blocks of zeros are [compared since](k169-guessed-checksums.md). So are blocks from before the upgrade, by their CRC32C, unless that is the one of
[self-checking pages](k46-self-checking-pages.md) or occurs twice in its table page. A refused copy was repeated without a delay, and now waits for 500 ms.

**In the other cases no safe rule can serve the block.**
Take a sector that has missed a write. In one history that write changed only a neighbor. In another it changed this block too, and the disk dropped the block's write with the sector's.
Both leave the same bytes on both surviving disks, and in the second the receiver's block is outdated.

**The rest of the chunk.** The refusal left it unavailable, and so did any damage while the third member was only absent. Over a hole the mark was taken, and a member that returned with data
there could then never rejoin. Now the receiver copies everything else and takes a floor (V4). It keeps every record since the third member left, so those two still restore everything.
The controller tells the primary which lost members may return, and holes are kept for those. A primary that does not serve yet checkpoints a damaged record at or below `complete_seq`, so that the same applies.

**Cost.** After a real wipe, the chunk has one whole replica and a partial one until the damaged bytes are overwritten; over holes, draining or removing the node ends that too. Writes wait once the partial replica has 16 GiB of them.

**Rejected.** Taking the mark: a member that was only unmounted would copy it too. Storing the `seq` since which a damaged block is unchanged: the primary
often finds the damage only after it has checkpointed past the third member's log. Offering the floor before the copy: it releases records that may be the good copies of other blocks.

**A changed test.** `test_damage_without_checksum_overwrites_good_block[lost-write]` required the block itself while the third disk was gone, which is impossible as shown above. It now requires
that other blocks serve, that the lagging copy is untouched, and that the block is read once that disk returns.

**Tests.** `StaleSectorTest`, `DamageTest.OtherBlocksServeWhileOnlyAnAbsentMemberHasAStableRecord`, `DamageTest.LaggingMemberRefusesDamageThatItCannotCompareWithItsOwnBlocks`.
