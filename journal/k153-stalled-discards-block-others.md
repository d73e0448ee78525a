# K153: Discards of a stalled chunk blocked healthy chunks

**Found by** an independent test (model-run) of the fixes for [K75](k75-unbounded-discards.md) and [K122](k122-lost-discards.md).

**Symptom.** After 70 files of an unavailable chunk were deleted, `fallocate` and `fsync` on a healthy chunk waited for it.

**Cause.** Their discards hold all 64 slots of `WriteQueue::SendDeferredDiscards`. Another file's zeroing stays deferred, and later journal entries
wait for it.

**State.** Open, and no fix was tried. `282ee11` does not have it.

**Test.** `test_deletion_on_stalled_chunk_blocks_healthy_chunks`, an expected failure.
