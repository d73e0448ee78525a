# K138: a damage mark without a checksum overwrote the last good copy

**Found by** an independent test of the fix of [K129](k129-damage-mark-overwrote-good-block.md) (model-run).

**How it showed.** As K129, for a block from before the upgrade, a block of zeros, or a table sector that had missed a write.

**Cause.** The source has no trustworthy checksum in these cases, and the receiver then took the mark.

**Fix.** A receiver takes such a mark only over a hole or over damage. Otherwise it refuses the copy, and keeps its data.

**Still open.** Nothing is lost any more, but the chunk is unavailable until the lost disk returns or an operator forces a recovery, as
before K47's fix. Serving the receiver's block would be a guess: it may as well be outdated. So the reproduction, which expects the
block to be readable, still fails.

**Tests.** `DamageTest.LaggingMemberRefusesDamageThatItCannotCompareWithItsOwnBlocks`.
