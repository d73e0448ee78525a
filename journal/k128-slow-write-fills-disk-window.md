# K128: One slow write delayed bursts of small writes

**Found by** an independent test of failovers and write ordering (model-run).

**Symptom.** A slow write of 1 MiB delayed the last of 40 small writes, also on another volume.

**Cause.** Writes beyond the priority budget need a permit of the `DiskScheduler`. The slow record is two operations, which take all of
`kMinDiskQueueDepth`.

**State.** Open, and no fix was tried.

**Test.** `test_slow_writes_block_small_writes_on_disk`, an expected failure.
