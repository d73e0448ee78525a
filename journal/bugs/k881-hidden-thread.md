# K881: a reader assumed that a hidden caller runs within 1 s

**Found by** a review of [K73's fix](k73-reader-errors.md) (model-run), and then reproduced with `hidepid`.

**Symptom.** On a reader that could not reach its mount point, the `SEEK_END` of a throttled thread returned 1,000 for a file of 10 or 20 bytes.

**Cause.** Such a reader lets the caller's own reply lower the kernel's size, and delays other updates until `/proc` shows that the thread has run. For a thread that `/proc` hides, that wait ended after 1 s.
By reading, there were two more such assumptions: that a hidden thread's lookup of a directory ends within 1 s, and that callers outside the PID namespace, which share one ID, have one pending reply.

**Fix.** No timeout stands for a hidden thread any more. It gets `ESTALE` instead of doing the reload, as a caller outside the namespace already did. A directory that it has looked up in an earlier parent is not reloaded through any caller.
Two different replies to the shared ID count as a conflict.

**Cost.** Errors instead of possibly outdated values, only while the mount point is unreachable. One `access` call in `/proc` for each lookup of a directory on a reader, which was not measured.

**Test.** `test_starved_thread_gets_stale_size[True]`. The other two cases have none.
