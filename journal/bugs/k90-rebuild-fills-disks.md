# K90: a rebuild filled all other disks

**Found by** an independent test of real processes (model-run).

**How it showed.** One of four nodes at 81% was lost, and overwrites then failed with `no space`.

**Cause.** A lack of space only ranked a target last, and copies in progress did not count. The learners were cancelled once their disks were full,
and their files were kept until the chunks were healthy.

**Fix.** Each copy reserves its chunk's size on its target, which must stay above its threshold of low space. Nodes report that threshold, and their free
space in every heartbeat, so that it is current when a reservation ends. [K89](k89-full-disks-not-relieved.md) frees an abandoned learner.

**Failed attempt.** A margin for every target refused a replacement disk of the same size (`test_replaced_disk_of_same_size_is_never_rebuilt`). A member's node needs none.

**Cost.** Chunks that fit nowhere keep two copies. Bytes that have arrived count twice until their copy ends, which can delay the next one.

**Tests.** `FullDiskTest.RebuildTakesOnlyTheSpaceThatIsFree` and `test_rebuild_exceeds_free_space`.
