# K183: A small write stranded the last good copy of a block

**Found by** an independent test of the fix of [K130](k130-late-mount-made-damage-permanent.md) (model-run).

**Symptom.** A block was damaged on two members while the third ran on an empty directory. A write of 512 bytes into it was acknowledged. When the third member returned it never rejoined,
and neither the block nor the 512 bytes could be read.

**Cause.** A checkpoint cannot merge bytes into a damaged block, so it dropped them, and the block's expected checksum with them. The returning member then refused each copy.

**Fix.** While a member is not available, a write or a discard that covers part of a block with known damage first repairs that block. It waits if the member is only absent, and fails with
`corrupt data` if it is lost, as a read does. A write of the whole block always succeeds.

**Unknown damage.** The first fix checked only damage that the primary knew of. With the block damaged on both running members, the write was still acknowledged and dropped, as a scenario
then showed. While a backup is not in sync or gives no support, the primary now reads every partly covered block first. Known damage is checked with all members present too:
such a write was acknowledged and dropped if no copy was good.

**Cost.** In a degraded chunk, an unaligned write waits for one read of 4 KiB at each unaligned end, unless that block was read for a write in the last second. See [K249](k249-partial-write-burst-stalls-degraded-chunk.md).

**Rejected.** Reading before every unaligned write, which puts a disk read into each commit of a healthy chunk.

**Still open.** Two copies of one block that are both damaged can still cost
a write, if the third member stops before its checkpoint or within 450 ms before the write. An independent test (model-run) showed it.
No check at admission closes that. A checkpoint that waits for the repair would fill the log of every chunk on both disks, and one that keeps the bytes needs a new image format. Neither was built.

**Tests.** `test_partial_write_just_after_member_loss`, `DamageTest.PartialWriteToBlockWithUnknownDamageWaitsForTheAbsentMember`, `test_small_write_strands_last_good_copy`.
