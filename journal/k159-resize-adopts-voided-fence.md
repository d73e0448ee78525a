# K159: A resize adopted a fence that never committed

**Found by** an independent test (model-run) of the fix for [K61](k61-resize-fences-only-writer.md).

**Symptom.** A standby's open failed during a partition. A resize before the partition ended then fenced the only writer.

**Cause.** `QueryWriterEpoch` takes the maximum over all online members. That includes a former primary, whose uncommitted records the next epoch voids.

**Related cases, without a test.** The same test saw the only writer fenced after the failed open of an earlier release's client (one run), and after an
open that failed while a restore was being verified (two runs; also on `282ee11`). It read, but did not test, that a failed `QueryWriterEpoch` leaves
`announced_size_bytes` set.

**State.** Open, and no fix was tried.

**Test.** `test_voided_fence_fences_only_writer`, an expected failure.
