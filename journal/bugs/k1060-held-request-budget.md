# K1060: a witnessed merge never ended if the unanswered writes exceeded the shard's budget

**Found by** an independent test of the core (model-run). The fix of [K320](k320-read-write-disappears.md) introduced it.

**How it showed.** With one member down, the primary crashed and restarted while its writer had 192 MiB outstanding. Nothing completed in 75 s. Several volumes with 64 MiB each, or large reads, stalled for 17 s to over a minute.

**Cause.** The merge needs all listed writes in memory at once. They shared 128 MiB with every other waiting request of the shard, and each merge kept the part that it had.

**Fix.** When that budget refuses a listed write, the merge reserves its whole report in a second budget, which covers what a client may have outstanding for a chunk. A merge gets all of it or nothing, so one of them can always finish.

**Cost.** Up to 288 MiB more for each shard, during such merges. One whose writer is slow keeps its reservation until its timeout ([K1041](k1041-slow-write-blocks-merge.md)).

**Test.** `RepeatedWriteIsHeldBeyondTheBudgetOfWaitingRequests` fails without the fix. The original reproductions pass with it and that of [K1100](k1100-repeated-writes-exceed-overflow-file.md).
