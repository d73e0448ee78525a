# K1306: writes to an unavailable chunk blocked a mount's writes to healthy ones

**Found by** an independent test of the fixes (model-run). It was a regression of [K1076's fix](k1075-queued-writes-on-full-disks.md), and no release had it.

**How it showed.** Two replicas of one chunk were paused, and three processes wrote 1 MiB each to it. A 256 KiB write to the other chunk did not return within 12 s, in 3 of 3 runs.
With 2.25 MiB more for the paused chunk, an 8 KiB commit waited too (one run). No data was lost.

**Cause.** An idle chunk's limit is 1 MiB until it answers. `WriteQueue::HasCapacity` required every chunk to be below its limit, because a write's chunk is not known before its space is allocated.

**Fix.** If some chunk is at its limit, a write proceeds if the chunks that it touches are below theirs. For a hole, it finds them by reserving space and cancelling the reservation.
A change without a payload, such as a truncation, touches none.

Those other chunks get no reserve meanwhile. A check of the touched chunks alone would let a mount queue 4 MiB for each chunk on full disks, and so widen K1076. The totals that bound K1075 are unchanged.

**Cost.** One file that spans several chunks on full disks can now queue 1 MiB in each, as several files already could. Each waiting write repeats its search whenever a request completes, which was not measured.
As in 0.3.0, a chunk that fails under load can take the whole queue of 32 MiB, and an append to it delays the journal ([K1391](k1391-outage-takes-write-queue.md)).

**Tests.** Both variants of `test_stalled_chunk_blocks_write_to_other_chunk` fail without the fix. Its first version found each file's chunk by timing, and slept until the writes had probably arrived.
It now derives the chunk from the inode number, and waits until each write is blocked on the mount. `WriteQueueTest` checks the bound for each chunk.
