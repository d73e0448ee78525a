# K1062: Discards that freed nothing blocked the deletion of a snapshot

**Found by** an independent test of the core (model-run). 0.3.0 has it too.

**Symptom.** On full disks, after about 75,000 small discards of blocks that a snapshot kept, every discard and open failed, and the snapshot's deletion freed nothing.

**Cause.** No checkpoint could finish, so no record left the log. Discards, fences and markers shared its last part.

**Fix.** That part has tiers (`SpaceShortage`): small discards are refused first, then large ones, then fences. A backup reports its tier in the field that had a flag, which 0.3.0 only compares with zero.
Only the primary refuses, because a marker is not stable until a backup has every record before it.

**Cost.** On a disk that is out of space, small discards fail up to 1/64 of the log earlier.

**Second fix.** A discard of part of a block needs a second slot until its checkpoint commits. A retried checkpoint includes every discard, so it needed all those slots at once.
It now commits in steps of a quarter of the free space, and at least 64 blocks. Each step is a numbered update of the image, and frees the slots for the next. It costs a log write and two syncs.
The failed attempt keeps the slots that it took, which need not be those of the first step. So up to 256 KiB must be freed after it.
Refusing such discards on a low disk was rejected without being built, because the manual promises that discards continue. A part of a block that a snapshot has needs its 4 KiB for good.

**Still open.** Large discards of holes can use up their tier too. A deletion then still works. A handle retries its refused discards, so a large one that overlaps them needs a new open.

**Tests.** `DiscardFloodTest` and `test_discards_block_snapshot_deletion`. If the primary ignores the tiers, the former's last discard times out instead of giving `no space`, and the next open fails.
`PartialDiscardsDelayNoCheckpointOfAFullDisk` and `NeedsNoSpaceForAllSecondSlotsAtOnce` fail without the second fix. `LargeDiscardPassesTheRefusedOnesOfItsHandle` is the expected failure.
The finder's `own_writes` case expected the deletion alone to free 100 MiB, although the volume still had half of each block. It now opens the volume again and discards those blocks too, which failed before the fix.
