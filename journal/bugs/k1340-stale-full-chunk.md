# K1340: readers lost deleted open files long after the cluster had been full

**Found by** an independent test of the clients (model-run).

**Symptom.** A file filled the cluster and was deleted. 20 s later, with 283 of 300 MiB free, the writer deleted a file that a reader had open, whose reads gave `ESTALE` at once.

**Cause.** A writer that lacks space keeps no file for readers. It forgot a full chunk only when a write asked about it. The same record also changed the journal's dumps and the pace of the trim.

**Fix.** While any chunk is recorded as full, `WriteQueue` asks every second whether it still is.

**Cost.** One small request a second on a full cluster. A deletion in the second after space was freed still counts as one on a full cluster.

**Test.** `MountTest.DeletedFileIsKeptForReaderOnceClusterHasSpaceAgain` fails without the fix. The finder's reproduction passes with it, but relies on sleeps and is not in the suite.
