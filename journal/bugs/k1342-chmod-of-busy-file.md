# K1342: a `chmod` of a busy file stopped every request of the file daemon

**Found by** an independent test of the clients (model-run).

**Symptom.** Beside 16 MiB of queued page writes under a bandwidth limit, `pfsd_chmod` of that file delayed commits to another for 13 s, instead of 30 ms.

**Cause.** All requests wait for a change by path until the writer has accepted it. The writer made every change of attributes wait for capacity in its queue, behind the file's writes.

**Fix.** A change of mode, owner or times waits only for the journal's capacity, as a rename does. The call still returns only once the file's earlier writes are durable.

**Rejected, not built.** Letting other requests pass the waiting `chmod`. They could delete or rename the file first.

**Cost.** None is known.

**Test.** `FileSystemTest.ModeChangeDoesNotWaitForQueuedWrites` fails without the fix. The finder's reproduction passes with it, but asserts latencies and is not in the suite.
