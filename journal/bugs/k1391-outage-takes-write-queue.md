# K1391: an unavailable chunk can delay a mount's changes on other chunks (open)

**Found by** reading, during [K1306's fix](k1306-stalled-chunk-blocks-mount.md) (model-run). Release 0.3.0 has it too.

**Symptom.** It was not reproduced. Writes to healthy chunks would wait until the outage ends. No data is lost.

**Cause.** A busy chunk's limit is that of the whole queue, and its writes keep their share while it does not answer. The journal is ordered, and an append's entry waits for its data.

**Why it stays.** No fix was attempted. A smaller share for each chunk would limit the throughput to one chunk, and would not free the journal.

**Test.** None.
