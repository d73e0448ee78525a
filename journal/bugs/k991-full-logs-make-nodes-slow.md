# K991: full logs get a healthy node marked slow (narrowed, still open)

**Found by** the simulator test of [K755](k755-backlog-causes-failovers.md)'s fix (model-run).

**How it shows.** 240 chunks keep the 16 MiB logs of three equal, serial disks full. One node's log writes then take over 131 ms for some seconds, while the others' do not. It is marked slow, and hands over its primaries. A few of those handovers fail over again.

**Cause (inferred).** The nodes checkpoint at different times, and the one that does so holds up the others. Its load is no higher than theirs, so the rule of [K756](k756-busy-chunk-makes-nodes-slow.md) does not apply.

**Failed attempts.** The sample was limited to the `DiskWindow`'s idle latency while checkpoints were overdue, and then under any log pressure. The findings stayed. So that estimate seems to be as high, perhaps because of operations that bypass the window.
Ignoring all samples while the log is full was rejected, because a slow disk fills its log too.

**Fixed in part.** In seed 50 of the load sweep, a batch's wait of over 1 s for its turn counted as a slow log write, and two healthy nodes were marked. It no longer counts while other log writes complete.

**Cause (traced).** A trace of the simulated drives showed that all three complete about 800 operations a second throughout. The marked one has about 150 small operations of its own queued, and the others about 20. The sample measured that queue.

**Fix.** Nodes report how many operations their disk has completed. A finding must also hold with the node's latencies limited to the time of 32 of them, or 16 ms. The baseline is not limited, so the rule only removes findings.

**Cost.** Where healthy log writes take over 4 ms, a disk that is slow but completes as many operations in parallel is not marked. A node of 0.3.0 is judged as before.

**Still open.** A primary whose disk is saturated by reads, beside idle disks. Its report, long latencies at a high rate of completions, equals that of the slow disk of [K1031](k1031-reads-hide-slow-disk.md).

**Tests.** `SaturatedDiskTest.FullLogsCauseNoFailover` and `SlowDiskIsFoundUnderABacklog`. `ReadsMakeNoNodeSlow` is expected to fail.
