# K115: Dependent writes delayed unrelated ones

**Found by** an independent test of failovers and write ordering (model-run).

**Symptom.** Behind 64 writes that overlapped a slow one, writes that overlapped nothing waited too.

**Cause.** `ChunkWriter::IsSendable` sends a write once its dependencies are sent. While it waits at the primary, it holds the priority budget and the
chunk's congestion window, whose queue is FIFO.

**State.** Open, and no fix was tried.

**Test.** `test_dependent_writes_block_unrelated_writes`, an expected failure.
