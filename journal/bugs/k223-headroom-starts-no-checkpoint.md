# K223: a backlog waited for a checkpoint that nothing started

**Found by** the project's [load sweep](../load-sweep.md), seed 76.

**Symptom.** Beside a slow backup, a volume's bulk writes stopped for 3 s while the primary's disk was idle.

**Cause.** The log was full up to the headroom that backlogs may not use. Only a refusal beyond that headroom started the waiting checkpoints. Another volume's
commits kept the log from being idle, so the wait lasted until they had logged a whole interval.

**Fix.** A lack of headroom starts them too.

**Cost.** None found.

**Test.** `SpaceTest.BacklogWithoutHeadroomStartsCheckpointWhileLogIsNeverIdle`.
