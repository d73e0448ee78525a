# K95: on a full cluster, writes got no answer or a late one

**Found by** an independent test of full disks (model-run).

**Symptom.** After 8,192 failed writes to a chunk, the next got no answer. Under a volume limit, `ENOSPC` took 64 s.

**Cause.** Only a write that was sent, and its dependents, reported a lack of space, and writes beyond the request span are not sent. The
timeout of 5 s counted only the delays between retries, and each retry paid the volume limit for its payload again.

**Fix.** The oldest write also reports for those beyond the span. The timeout uses the clock. The writes of a chunk share one `kCheckSpace`
request, and are resent only once that finds space.

**Regression.** That request has no writer epoch, so a fenced NBD server kept answering `ENOSPC`. A full chunk is now also asked for its
writer epoch (`test_full_chunk_hides_fence_from_nbd`).

**Cost.** One more round trip when space returns.

**Tests.** `test_nbd_writes_hang_on_full_cluster` and `test_failed_writes_consume_volume_limit` fail without the fix.
