# K121: `mkfs` timed out under an IOPS limit

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** `mkfs` failed after 30 s on a large volume with a low limit.

**Cause.** It discards the volume in one request, and each chunk counts against the limit.

**Fix.** The discard of the data area has no timeout. That of the metadata, which precedes it, still has one.

**Cost.** An outage that begins during `mkfs` makes it wait.

**Tests.** `test_mkfs_times_out_under_volume_limit`.
