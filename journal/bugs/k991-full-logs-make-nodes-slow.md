# K991: full logs get a healthy node marked slow (open)

**Found by** the simulator test of [K755](k755-backlog-causes-failovers.md)'s fix (model-run).

**How it shows.** 240 chunks keep the 16 MiB logs of three equal, serial disks full. One node's log writes then take over 131 ms for some seconds, while the others' do not. It is marked slow, and hands over its primaries. A few of those handovers fail over again.

**Cause (inferred).** The nodes checkpoint at different times, and the one that does so holds up the others. Its load is no higher than theirs, so the rule of [K756](k756-busy-chunk-makes-nodes-slow.md) does not apply.

**Failed attempts.** The sample was limited to the `DiskWindow`'s idle latency while checkpoints were overdue, and then under any log pressure. The findings stayed. So that estimate seems to be as high, perhaps because of operations that bypass the window.
Ignoring all samples while the log is full was rejected, because a slow disk fills its log too.

**Fixed in part.** In seed 50 of the load sweep, a batch's wait of over 1 s for its turn counted as a slow log write, and two healthy nodes were marked. It no longer counts while other log writes complete.

**Test.** `SaturatedDiskTest.FullLogsMakeNoNodeSlow`, expected to fail.
