# K754: Over NBD, a large read got no reply while small ones kept its connection busy

**Found by** an independent test of the block API (model-run). A read of 256 KiB was answered after 40 s and over 29,000 later reads.

**Cause.** Replies had three queues with strict priority, and one small reply filled a batch.

**Fix.** Small replies pass the first bulk reply by at most its own size, so the two classes share a busy connection equally. Replies without data still go first:
they are bounded by the requests in progress, and take no turn from the others.

**Cost.** Beside bulk reads on a saturated connection, a small read can wait for one bulk reply. It was not timed.

**Test.** `test_large_read_completes_beside_small_reads`.
