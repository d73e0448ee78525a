# K238: later calls passed an asynchronous write

**Found by** an independent test of the mount (model-run).

**Symptom.** Of two overlapping writes in one `io_submit`, the first took effect last in 161 of 200 attempts. Reads, truncations and hole punches passed such a write too.

**Cause.** A write that could start a page [waits for its caller to sleep](k160-killed-pwrite.md). Since [K198](k198-io-uring-short-read.md), the kernel's inode lock no longer holds back later requests.

**Fix.** The mount lists the writes that it has received and not applied. A write, read, copy or `fallocate` waits for the earlier ones that overlap it, and a sync or a change of
attributes for all of its inode. A page fill does not wait, because the write may be reading its caller's memory.

**Cost.** A scan of the inode's waiting writes for each call.

**Test.** `test_later_call_passes_aio_write`, whose four variants had 12 to 25 reversals in 200 attempts without the fix.
