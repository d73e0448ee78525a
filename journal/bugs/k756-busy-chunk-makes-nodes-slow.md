# K756: one busy chunk gets its nodes marked slow (open)

**Found by** an independent test of storms (model-run).

**How it shows.** Among 30 equal disks that complete one operation a millisecond, the three of a busy chunk are marked slow, and lose their other replicas.

**Cause.** A node's own load explains its latency only from 128 MiB of cost a second, which such a disk never reaches.

**Failed attempt.** Load also explained a latency if two nodes had four times the median load and a finding, and no node without one had half as much. A unit test passed, but the reproduction
failed twice. In the run that was examined no replica moved, but the chunk's nodes became slow one after another, the first two as its primary. A primary counts about three times its backups' load.
Accepting a single such node would hide a slow disk under the only busy primary.

**To try.** Sample the service time of a log write, without its wait in the queue.

**Test.** `test_busy_chunk_evicts_replicas_of_healthy_nodes`, expected to fail.
