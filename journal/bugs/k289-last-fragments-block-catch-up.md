# K289: The last fragments of a block keep their member from rejoining (open)

**Found by** an independent test of failovers and copies (model-run).

**Symptom.** A block was damaged on all members, and 512 bytes were written into it. While one member was down, the others lost both slots of that block, and wrote the next one.
The returning member's copy repeated until the block was overwritten.

**Cause.** The receiver has the last copy of those bytes, so it does not give them up (V3). Nor can it prove that they are current: four blocks share a `seq`, and the checksum was in the slots.

**Narrowed.** Since [K287](k287-damaged-fragments.md), one intact sector of either slot is enough.

**Rejected, without being built.** Giving the bytes up loses an acknowledged write. Keeping them unproven can serve stale data. The table entry has no room for a checksum beside the generation,
without which a lost write cannot be told from an interrupted one.

**Why no rule ends it.** Take two histories. In the first, the others only write the next block. In the second, they also write those 512 bytes again before they lose both slots.
The shared `seq` and the lost checksums are equal in both, and so is the returning member's disk. Keeping its bytes is a stale read in the second, and dropping them loses the last copy in the first. Only a `seq` for each block, or a third checksum, would tell them apart, and either changes the image format.

**Test.** `test_last_fragments_block_catch_up` is expected to fail.

**A wider case.** An independent test with random damage (model-run) showed the same wait for an undamaged member, in two of three runs: the block had been
damaged twice on both others, with a partial write between. It was not traced, and has no test of its own.
