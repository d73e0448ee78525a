# K153: Discards of a stalled chunk blocked healthy chunks

**Found by** an independent test (model-run) of the fixes for [K75](k75-unbounded-discards.md) and [K122](k122-lost-discards.md).

**Symptom.** After 70 files of an unavailable chunk were deleted, `fallocate` and `fsync` on a healthy chunk waited for it.

**Cause.** Their discards hold all 64 slots of `WriteQueue::SendDeferredDiscards`. Another file's zeroing stays deferred, and later journal entries
wait for it.

**Fix.** `DiscardScheduler` has a queue for each file and chunk. The queues share the 64 slots, and each has at least one. Discards of free space
take none of the write queue's capacity. Two siblings went with it: `syncfs` waited for those discards, and a write that lacked space waited for
all deleted extents instead of the first that suffice.

**Cost.** A deletion can have one incomplete discard in every chunk.

**Tests.** `test_deletion_on_stalled_chunk_blocks_healthy_chunks` and `tests/unit/fs/discard_test.cc`.
