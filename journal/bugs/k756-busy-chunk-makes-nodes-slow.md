# K756: one busy chunk gets its nodes marked slow

**Found by** an independent test of storms (model-run).

**How it shows.** Among 30 equal disks that complete one operation a millisecond, the three of a busy chunk are marked slow, and lose their other replicas.

**Cause.** A node's own load explains its latency only from 128 MiB of cost a second, which such a disk never reaches.

**Failed attempt.** Load also explained a latency if two nodes had four times the median load and a finding, and no node without one had half as much. A unit test passed, but the reproduction
failed twice. In the run that was examined no replica moved, but the chunk's nodes became slow one after another, the first two as its primary. A primary counts about three times its backups' load.
Accepting a single such node would hide a slow disk under the only busy primary.

**Fix.** Nodes now report the load of their disks separately, which is equal for the three replicas of a chunk. A disk with 1.5 times the median load is not judged if half of the others with such a load have a similar latency.
A second rule, for floods of reads, caused [K1031](k1031-reads-hide-slow-disk.md) and was removed.

**Second failed attempt.** That rule first compared single seconds, and counted no checkpoint as load. It passed one run, and then failed ten on an overloaded machine: a disk that checkpoints has a long queue, and logs little. It now compares decaying peaks.

**Cost.** Two slow disks under the same busy chunk hide each other while it is busy. A node of 0.3.0 reports no such load, and is judged as before.

**Tests.** `SaturatedDiskTest.BusyChunkMakesNoNodeSlow`, `SlowDiskUnderTheOnlyBusyPrimaryIsFound` and `test_busy_chunk_evicts_replicas_of_healthy_nodes`. [K991](k991-full-logs-make-nodes-slow.md) remains.

**Two slow disks** (`TwoSlowDisksUnderOneBusyChunkAreFound`, expected to fail). Requiring that *more* than half of the other loaded disks are delayed should find them. With that change the reproduction passed its one run,
but the earlier attempts did so too, and then failed ten. It needs those ten runs, and was not kept.
