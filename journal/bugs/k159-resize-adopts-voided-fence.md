# K159: A resize adopted a fence that never committed

**Found by** an independent test (model-run) of the fix for [K61](k61-resize-fences-only-writer.md).

**Symptom.** A standby's open failed during a partition. A resize before the partition ended then fenced the only writer.

**Cause.** `QueryWriterEpoch` takes the maximum over all online members. That includes a former primary, whose uncommitted records the next epoch voids.

**Related cases.** The same test saw the only writer fenced after the failed open of an earlier release's client (one run), and after an
open that failed while a restore was being verified (two runs; also on `282ee11`). It read, but did not test, that a failed `QueryWriterEpoch` leaves
`announced_size_bytes` set.

**Fix.** A writer is fenced only by an open that has committed a fence, or may still succeed.

- The query ignores members that have not started the current epoch, and two members must report the highest value. Otherwise the command asks again.
- Verification raised every chunk to the volume's writer epoch. It now raises only a chunk that the backup lacked, to the last epoch that was granted before the chunk became known.
- Nothing tells a failed open of an earlier release from a slow one. While the volume is in use, such a resize is now refused until a writer has opened it.
- The last resize to end withdraws the announced size, however it ends. No test covers that.

**Cost.** That refusal, during an upgrade only. An open now also waits while a resize saves its size.

**Tests.** `test_voided_fence_fences_only_writer`, `ResizeWriterEpochTest.OpenThatIsAbandonedDuringVerificationFencesNoWriter` and
`OpenOfAnEarlierReleaseMayStillSucceedAndSoPreventsTheResize`.
