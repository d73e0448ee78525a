# K98: A large discard stalled its chunk

**Found by** an independent test of disk faults (model-run).

**Symptom.** One discard of 300,000 extents delayed reads and writes elsewhere in the chunk by seconds, and could end the epoch.

**Cause.** The checkpoint punched the range with one `fallocate`, which holds the inode's lock, on all three replicas at once.

**Fix.** A punch covers about 8,192 allocated blocks at most, and the next one starts after it has ended. On XFS reads then waited for at most 0.34 s, and no epoch ended.

**Second cause.** Writes to that chunk still waited for 1.1 to 2.0 s on a busy machine, because the checkpoint freed no log space until its last punch had ended.

**Second fix.** Once the log fills, the checkpoint only marks the holes, and its snapshot lists the range. A background task punches the slots that the table does not use,
so later writes and crashes are harmless. In one pair of runs on a busy machine, the longest write fell from 1.65 to 0.09 s.

**Cost.** The discard of a full chunk takes 320 round trips to the disk in its checkpoint, instead of one. Under load, the space returns some seconds after the checkpoint.

**Tests.** `CostTest.LargeDiscardIsPunchedInParts`, `.SlowPunchesKeepNoLogSpaceAndContinueAfterPowerLoss`, `test_large_discard_stalls_chunk`.
