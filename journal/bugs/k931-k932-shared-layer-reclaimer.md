# K931, K932: The freeing of a shared layer blocked clones, and left the size unchanged

**Found by** an independent test of the core (model-run). Both come from the fix of [K710](k710-shared-layers-keep-deleted-blocks.md).

| Bug | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| K931 | After a snapshot's deletion, every clone failed for a minute, and a snapshot's repair waited as long | The pass held the layer locks of all sharers for tens of thousands of serial punches | It releases them every 100 ms, and checks the sharers again. If they have changed, the next pass resumes at the same offset. A merge's pass releases its lock too |
| K932 | After 16 refreshes of a clone, 16 MiB of data counted as 256 MiB, so the replica was never rebuilt | The pass changes no summary, and the size was their sum | The sharers keep the freed amount in memory, and subtract it |

**Rejected.** Continuing beside a new clone without a new check: the pass could later select with a newer viewer, which hides blocks that the clone still has.

**After a restart** the size was too high until the pass had been repeated, and storing the amount would change the log's format. A start now bounds it by the file's allocated size, which exceeds the data only by the tables and summaries. That costs one `statx` for each shared file.

**Tests.** `LayerTest.ClonesNeitherAwaitNorStarveTheFreeingOfASharedLayer`, `SharedLayerTest.BlocksThatNoSharerReachesAreFreed`.
