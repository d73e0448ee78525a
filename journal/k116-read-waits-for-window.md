# K116: A read waited for incomplete writes

**Found by** an independent test of failovers and write ordering (model-run).

**Symptom.** With slow backups and 200 MiB of queued writes, a read elsewhere in the chunk waited.

**Cause.** Writes request their share of the connection's 64 MiB window when they are issued, and reads use the same FIFO semaphore. K96 has the same
cause between chunks.

**State.** Open, and no fix was tried.

**Test.** `test_read_waits_for_incomplete_writes`, an expected failure.
