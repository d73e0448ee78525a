# K128: One slow write delayed bursts of small writes

**Found by** an independent test of failovers and write ordering (model-run).

**Symptom.** A slow write of 1 MiB delayed the last of 40 small writes, also on another volume.

**Cause.** Writes beyond the priority budget need a permit of the `DiskScheduler`. The slow record is two operations, which take all of
`kMinDiskQueueDepth`.

**Fix.** Once the window has admitted nothing for 50 ms, small reads and log writes of clients bypass it, two at a time.

**Rejected.** A permanent minimum for small operations would take half of a saturated disk from the checkpoints.

**Cost.** A stalled disk gets two more operations.

**Test.** `test_slow_writes_block_small_writes_on_disk` fails without the fix.
