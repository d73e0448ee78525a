# K249: Partial writes caused failovers

**Found by** an independent test of the fixes of K138, K171 and K183 (model-run).

**Symptom.** With one member down, a burst of 2,500 unaligned writes caused two failovers, and delayed another volume by 2.6 s.

**Cause.** K183's reads were all foreground work, so they bypassed the disk scheduler. A cancelled one also stayed counted as in progress.

**Fix.** The reads are removed: a checkpoint now [keeps the bytes](k183-partial-write-to-damaged-block.md) of such a write.

**Failed attempts.** Reading as backlog work: the burst ran at 58 writes a second. One read at a time: 790 writes completed in 35 s. Eight at a time: 1,912.
With both limits, log writes queued behind the reads in the device, so the controller marked the disks as slow and handed over twice.

**Test.** `test_partial_write_burst_stalls_degraded_chunk`.
