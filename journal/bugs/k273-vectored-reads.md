# K273: a long `readv` returned torn pages

**Found by** an independent test of the mount (model-run).

**Symptom.** Beside writes of whole pages, 218 of 300 calls of `preadv` with 512 or 1,024 buffers had a torn page.

**Cause.** As for [K15](k15-vectored-writes.md), the kernel ends a request after 256 parts of memory pages. The mount read each request separately.

**Fix.** If a request ends within a page, and `/proc` shows a vectored read that continues there, the mount reads to the end of the page and keeps the rest for that call's next request.
A short reply at the page's start would be simpler, but ends the call, and programs take that for the end of the file.

The first version assumed that a call's requests are serial. With `O_DIRECT` and no passthrough they are not, and an independent test (model-run) got an earlier call's bytes.
A request now waits for the one that it may continue, whose rest no later request can take (`test_concurrent_parts_of_direct_read`).
It also hung plain reads while the mount could not start a thread. The check is now skipped then (`test_small_read_needs_new_thread`).

**Cost.** Up to 64 reads of `/proc` for an open file without such calls. A thread that polls first paid two scheduler ticks for each, and so 5 to 7 ms a read. It now pays them once.

**Superseded** by the [strict mount](../filesystem-strict-mount.md). Open in 0.2.0, as part of K15: calls that the mount cannot inspect, and a file's first such call after that limit.

**Tests.** `test_vectored_read_returns_torn_page`, whose `unchecked` variant was expected to fail in 0.2.0, and `test_vectored_read_keeps_nothing_for_next_call`.
