# K183: A small write stranded the last good copy of a block

**Found by** an independent test of the fix of [K130](k130-late-mount-made-damage-permanent.md) (model-run).

**Symptom.** A block was damaged on two members while the third ran on an empty directory. A write of 512 bytes into it was acknowledged. When the third member returned it never rejoined,
and neither the block nor the 512 bytes could be read.

**Cause.** A checkpoint cannot merge bytes into a damaged block, so it dropped them, and the block's expected checksum with them. The returning member then refused each copy.

**Fix.** A checkpoint keeps the intact bytes of a damaged block in the block's two slots, with a bit for each byte (V5). Reads return them, and a copy carries them.
The member that has the rest merges the two, and then repairs the others. Nothing is checked before a write.

The receiver must prove that its block has the missing bytes. The damaged block's checksum fails if the receiver has applied some of the partial writes, and the
last-modified `seq` fails if a neighboring block has changed, so either counts. A merged block no longer has that checksum, so its table sector records the source's checkpoint:
otherwise a repeated copy would replace the last good block as outdated. A later merge in that sector keeps the recorded value if it suffices, since a new one voids the others (found by a model-run review).

**Cost.** A new block state, and a new run type in block transfers. A fragmented block takes 8 KiB and two reads.

**Failed attempts.** Two checks at admission. The first repaired blocks with known damage before a partial write, and missed unknown damage. The second read every partly covered block
while a backup was not in sync. An independent test (model-run) still lost a write within 0.5 s of the member's stop, and the reads caused
[K249](k249-partial-write-burst-stalls-degraded-chunk.md) and [K253](k253-waiting-partial-write-blocks-chunk.md). Both checks are removed.

**Rejected.** Reading before every unaligned write puts a disk read into each commit. A checkpoint that waits for the repair fills the log that all chunks share.
Fragments in the replica's snapshot would need a limit, beyond which writes are lost again.

**Tests.** `test_partial_write_just_after_member_loss`, `test_partial_write_without_good_copy`, `test_small_write_strands_last_good_copy`, `FragmentsTest`, `RandomPartialWriteTest` (4,000 seeds passed) and
`DamageTest.PartialWritesToDamagedBlockOutlastTheLogUntilTheAbsentMemberReturns`.
