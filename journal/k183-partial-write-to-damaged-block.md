# K183: A small write stranded the last good copy of a block

**Found by** an independent test of the fix of [K130](k130-late-mount-made-damage-permanent.md) (model-run).

**Symptom.** A block was damaged on two members while the third ran on an empty directory. A write of 512 bytes into it was acknowledged. When the third member returned it never rejoined,
and neither the block nor the 512 bytes could be read.

**Cause.** A checkpoint cannot merge bytes into a damaged block, so it dropped them, and the block's expected checksum with them. The returning member then refused each copy.

**Fix.** While a member is not available, a write or a discard that covers part of a block with known damage first repairs that block. It waits if the member is only absent, and fails with
`corrupt data` if it is lost, as a read does. A write of the whole block always succeeds.

**What remains.** If the block is damaged on both running members and the primary does not know that yet, the write is still acknowledged and dropped. That takes faults on two disks.

**Test.** `test_small_write_strands_last_good_copy`.
