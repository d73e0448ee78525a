# K116: A read waited for incomplete writes

**Found by** an independent test of failovers and write ordering (model-run).

**Symptom.** With slow backups and 200 MiB of queued writes, a read elsewhere in the chunk waited.

**Cause.** Writes request their share of the connection's 64 MiB window when they are issued, and reads use the same FIFO semaphore. K96 has the same
cause between chunks.

**Fix.** Reads have windows of their own, and a request [holds a window only in transit](k86-slow-requests.md).

**Cost.** A client can have 80 MiB more in transit to a shard.

**Test.** `test_read_waits_for_incomplete_writes` fails without the fix.
