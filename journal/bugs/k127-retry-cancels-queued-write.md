# K127: a retry's timeout dropped a queued write

**Found by** an independent check of recorded histories (model-run).

**Symptom.** A write without a timeout waited behind 256 MiB of others. A `cleat_retry` with a timeout of 100 ms ended it with `CLEAT_BUSY`.

**Cause.** The timeout of any waiter removed a request that had not been sent.

**Fix.** Only the write's own timeout does. A retry's gives `CLEAT_TIMEOUT`.

**Cost.** None.

**Tests.** `WriteOrderTest.RetryThatTimesOutLeavesAQueuedWriteQueued`. The reproduction on real processes fails without the fix.
