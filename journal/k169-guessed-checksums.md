# K169, K170: A garbled table sector destroyed good copies

**Found by** an independent test of the fix of [K129](k129-damage-mark-overwrote-good-block.md) (model-run).

**Symptom.** One member lagged, one ran on an empty directory, and a bit of a table sector flipped on the third. A block of that sector that was damaged too (K169), and each
of its holes (K170), ended as damaged on all three.

**Cause.** The source computed the expected checksum from the block's slot, and the receiver took a mismatch for proof that its own copy was outdated. For a hole the source
had no checksum, and a receiver took such a mark over its own hole.

**Fix.** A garbled sector that is still recognizable keeps its entries as evidence. The source sends two checksums, the entry's and the slot's. A copy that matches either is kept. Other
data is given up only if the two agree, to within one bit. An entry of a hole beside two empty slots is a verified block of zeros.

**Cost.** If a whole sector is garbage and the lagging member is outdated there, the chunk now waits, as in [K138](k138-damage-without-checksum.md). The holes of such a sector still
become damaged until they are written: empty slots alone may be lost data.

**Tests.** `GarbledSectorTest`, `test_garbled_table_sector_destroys_good_copies`.
