# K755: a backlog over many chunks causes failovers (open)

**Found by** an independent test of storms (model-run).

**How it shows.** Four volumes of 300 chunks with 8,000 writes in progress each cause about 5,000 failovers in 30 s, on disks that queue.

**Cause (inferred).** Each chunk has its own window, so a disk's queue grows with the number of chunks. The stall detectors see one chunk, and take that queue for a hung disk.

**Failed attempt.** A primary refused small backlog writes with `kOverloaded` while its log's queue delay exceeded 250 ms plus two write latencies. One run had 864 failovers, on a machine
with four runnable threads for each core, and no baseline under that load. Most of the logged ones were "recovery makes no progress". The gate sees no backup's queue, and was not kept.

**To try.** The gate, together with counting the log's completions for any chunk as progress, in a follower's status and in a recovery.

**Test.** `test_backlog_on_many_chunks_causes_failovers`, expected to fail.
