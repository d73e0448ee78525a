# K1391: an unavailable chunk can delay a mount's changes on other chunks (open)

**Found by** reading, during [K1306's fix](k1306-stalled-chunk-blocks-mount.md) (model-run). By reading, 0.3.0 has it too.

**Symptom.** Two replicas of one chunk were paused, and three processes appended to files on it. A synced append on a healthy chunk did not return within 12 s. The full queue was not reproduced. No data is lost.

**Cause.** A busy chunk's limit is that of the whole queue, and its writes keep their share while it does not answer. The journal is ordered, and an append's entry waits for its data.

**Why it stays.** No fix was attempted. A smaller share for each chunk would limit the throughput to one chunk, and would not free the journal.

**Test.** `test_stalled_append_blocks_append_to_other_chunk`, an expected failure. It is marked intermittent because it does not force the order in which the mount resumes writes that wait for its lease.
