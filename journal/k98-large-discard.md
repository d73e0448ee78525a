# K98: A large discard stalled its chunk

**Found by** an independent test of disk faults (model-run).

**Symptom.** One discard of 300,000 extents delayed reads and writes elsewhere in the chunk by seconds, and could end the epoch.

**Cause.** The checkpoint punched the range with one `fallocate`, which holds the inode's lock, on all three replicas at once.

**Fix.** A punch covers about 8,192 allocated blocks at most, and the next one starts after it has ended. On XFS reads then waited for at most 0.34 s, and no epoch ended.

**Still open.** In three of four runs on an overloaded machine, writes to that chunk waited for 1.1 to 2.0 s. The checkpoint frees no log space until its last punch has ended: with
writes of 4 KiB instead of 64 KiB, which do not fill the 64 MiB log, the wait was 0.14 s. Punching after the checkpoint would need the pending ranges in the snapshot, or a crash would leak their space.

**Cost.** The discard of a full chunk takes 320 round trips to the disk in its checkpoint, instead of one.

**Tests.** `CostTest.LargeDiscardIsPunchedInParts`, `test_large_discard_stalls_chunk`.
