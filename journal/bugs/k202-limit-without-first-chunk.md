# K202: a volume exceeded its limits while chunk 0 was down

**Found by** a comparison of the manual's promises (model-run).

**Symptom.** Each handle that had not been waiting for the limit applied all of it, so three handles could get three times the limit.

**Cause.** Only the primary of chunk 0 kept the [shared buckets](../volume-limits.md).

**Fix.** A charge that is unanswered for 100 ms is repeated at the next chunk, and later charges skip the chunks that still owe an answer. All handles so meet at the
first chunk that serves. Each chunk has its own buckets, or a shard with two of them would count a slow charge twice.

**Rejected.** A fixed sixth for each handle would throttle a volume that is below its limit.

**Cost.** One new method. The search ends after 16 chunks, because a cut-off writer reports each primary that it tries.

**Test.** `VolumeLimitsTest.HandlesWithoutAShareDivideTheLimitWhileTheFirstChunksDoNotAnswer`.
