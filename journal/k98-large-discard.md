# K98: A large discard stalled its chunk

**Found by** an independent test of disk faults (model-run).

**Symptom.** One discard of 300,000 extents delayed reads and writes elsewhere in the chunk by seconds, and could end the epoch.

**Cause.** The checkpoint punched the range with one `fallocate`, which holds the inode's lock, on all three replicas at once.

**Fix.** A punch covers about 8,192 allocated blocks at most, and the next one starts after it has ended. On XFS the longest stall was then 0.34 s, on a busy machine.

**Cost.** The discard of a full chunk takes 320 round trips to the disk in its checkpoint, instead of one.

**Tests.** `CostTest.LargeDiscardIsPunchedInParts`, `test_large_discard_stalls_chunk`.
