# K71: `cleat_retry` reported "not applied" for a write that continued

**Found by** an independent test of the C API (model-run).

**Symptom.** While other requests held the handle at its limit, the documented retry loop ended with `CLEAT_BUSY`, and the write was then applied.

**Cause.** A retry waited for capacity like a new request, and the failure of that wait was returned as the write's result.

**Fix.** A retry takes no part in that limit: it has no payload, and its queue's depth bounds it. `cleat_submit_retry` still returns `CLEAT_BUSY` for a full queue, because programs
poll and repeat on it. The header says that this is not the write's result.

**Cost.** None.

**Test.** `test_retry_reports_busy_for_applied_write` fails without the fix.
