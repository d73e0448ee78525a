# K169, K170: A garbled table sector destroyed good copies

**Found by** an independent test of the fix of [K129](k129-damage-mark-overwrote-good-block.md) (model-run).

**Symptom.** One member lagged, one ran on an empty directory, and a bit of a table sector flipped on the third. A block of that sector that was damaged too (K169), and each
of its holes (K170), ended as damaged on all three. If the block had missed a write instead, its old contents spread to all three (K169).

**Cause.** The source computed the expected checksum from the block's slot, and the receiver took a mismatch for proof that its own copy was outdated. For a hole the source
had no checksum, and a receiver took such a mark over its own hole.

**Fix.** A garbled sector that is still recognizable keeps its entries as evidence. The source sends the entry's checksum, and a copy that matches it is kept. Other
data is given up only if the slot confirms the entry, or if one flipped bit explains the sector's CRC32C. An entry of a hole beside two empty slots is a verified block of zeros.

**Failed attempt.** Also keeping a copy that matches the slot. That revived the old block when the slot had missed a write.

**Cost.** If a whole sector is garbage or unreadable, and the lagging member has data there, the chunk now waits, as in [K138](k138-damage-without-checksum.md). The holes of such a sector still
become damaged until they are written: empty slots alone may be lost data.

**Tests.** `GarbledSectorTest`, `test_garbled_table_sector_destroys_good_copies`.
