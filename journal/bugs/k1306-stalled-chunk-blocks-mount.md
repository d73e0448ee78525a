# K1306: writes to an unavailable chunk block a mount's writes to healthy ones (open)

**Found by** an independent test of the fixes (model-run). It is a regression of [K1076's fix](k1075-queued-writes-on-full-disks.md).

**How it showed.** Two replicas of one chunk were paused, and three processes wrote 1 MiB each to it. A 256 KiB write to the other chunk did not return within 12 s, in 3 of 3 runs.
With 2.25 MiB more for the paused chunk, an 8 KiB commit waited too (one run). No data is lost. By reading, the same took 32 MiB before that fix.

**Cause.** An idle chunk's limit is 1 MiB until it answers. `WriteQueue::IsBelowChunkLimits` requires every chunk to be below its limit, because a write's chunk is not known before its space is allocated.

**Why it stays.** No fix was attempted. Checking only the chunks that a write touches would probably end it, but moves the check behind the allocation.
K1076's fix is kept, since that hang took only plain use, and this one takes the loss of a quorum.

**Test.** `test_stalled_chunk_blocks_write_to_other_chunk` is expected to fail. Its mark is intermittent, because its setup finds each file's chunk by timing.
