# K722 and K15: the mount stored the first part of a split page

**Found by** an independent test of earlier leads (model-run), and for K15 by the project's own.

**Symptom.** With the mount in its own PID namespace, 17 of 155,000 kills during a page fault tore a page of 8 KiB. An AIO write from 512 buffers tore pages in any namespace.

**Cause.** `fuse_direct_io` sends whatever part it could pin. That request equals a whole, shorter write, and `/proc` shows neither such a caller nor the buffers of an asynchronous call.

**Fix.** The guard records each call that must be atomic while it is in `fuse_file_write_iter` or `fuse_file_read_iter`. If `/proc` does not explain a request that may end within a page, the mount asks the guard.
It refuses the request if a longer recorded call has that offset, and its thread is killed or has more buffers than a request holds ([K905](k905-whole-read-taken-for-split.md)).

| Rejected, not built | Why |
| --- | --- |
| Refusing each request that may end within a page, unless a page size is declared | It refuses ordinary use even then: SQLite's journal header and InnoDB's log are short writes at a page's offset |
| Waiting for the `FUSE_INTERRUPT` of a killed caller | It follows only when that thread runs again, so no wait suffices, and each such write would pay it |

**Left.** Without the guard, two histories give the mount the same requests: a write of 4 KiB followed by an exit, and a write of 8 KiB that is killed at its second memory page. The first must be stored and the second must not.
The guard also misses a call beyond 4,096 concurrent ones, or if the kernel skips its program, which takes full preemption ([K337](../filesystem-guard.md)).

**Cost.** Four more programs on each FUSE read and write of the host, and a scan of 4,096 hash buckets for such a request. Not measured.

**Tests.** `test_killed_unknown_caller_tears_no_page`, which first tears a page without the guard, and `test_call_with_many_buffers_splits_no_page`, on Linux 6.1 and 6.12.
