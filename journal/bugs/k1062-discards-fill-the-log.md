# K1062: Discards that freed nothing blocked the deletion of a snapshot

**Found by** an independent test of the core (model-run). 0.3.0 has it too.

**Symptom.** On full disks, after about 75,000 small discards of blocks that a snapshot kept, every discard and open failed, and the snapshot's deletion freed nothing.

**Cause.** No checkpoint could finish, so no record left the log. Discards, fences and markers shared its last part.

**Fix.** That part has tiers (`SpaceShortage`): small discards are refused first, then large ones, then fences. A backup reports its tier in the field that had a flag, which 0.3.0 only compares with zero.
Only the primary refuses, because a marker is not stable until a backup has every record before it.

**Cost.** On a disk that is out of space, small discards fail up to 1/64 of the log earlier.

**Still open.** A discard of part of a block needs a second slot. A retried checkpoint includes every discard, so it needs all those slots at once. Refusing such discards on a low disk was rejected without being built, because the manual promises that discards continue.
Large discards of holes can use up their tier too. A deletion then still works. A handle retries its refused discards, so a large one that overlaps them needs a new open.

**Tests.** `DiscardFloodTest`, `test_discards_block_snapshot_deletion`, and the expected failure `LayerTest.PartialDiscardsDelayNoCheckpointOfAFullDisk`.
The finder's `own_writes` case expected the deletion alone to free 100 MiB, although the volume still had half of each block. It now opens the volume again and discards those blocks too, which failed before the fix.
