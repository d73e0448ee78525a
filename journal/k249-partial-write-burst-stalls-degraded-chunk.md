# K249: Partial writes caused failovers

**Found by** an independent test of the fixes of K138, K171 and K183 (model-run).

**Symptom.** With one member down, a burst of 2,500 unaligned writes caused two failovers, and delayed another volume by 2.6 s.

**Cause.** K183's reads were all foreground work, so they bypassed the disk scheduler. A cancelled one also stayed counted as in progress.

**Narrowed.** A chunk has at most eight such reads in progress for its backlog, and a result lasts for 1 s. A write that waits for one counts as queued, so its client requests no handover.

**Failed attempts.** Reading as backlog work: the burst ran at 58 writes a second. One read at a time, so that log writes would not queue behind them: 790 writes completed in 35 s,
and both disks were still marked as slow, with two handovers.

**Still open.** The primary no longer releases its epoch. But log writes queue behind the reads in the device, so the controller marks the disk as slow and hands over twice.
In one run, 1,912 writes completed in 35 s; before, all 2,500 took 26 s. Without the reads, [K183](k183-partial-write-to-damaged-block.md) loses writes. A checkpoint that kept the bytes beside the damaged block would need none, but a new image format.

**Test.** `test_partial_write_burst_stalls_degraded_chunk`.
