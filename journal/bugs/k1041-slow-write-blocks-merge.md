# K1041: a witnessed merge never ended if an unanswered write needed over 5 s

**Found by** an independent test of the witness (model-run). The fix of [K320](k320-read-write-disappears.md) introduced it.

**How it showed.** With one member down, the primary crashed and restarted during a write of 32 MiB at 50 Mbit/s. No read completed in 45 s, over 15 epochs.

**Cause.** The merge waits for the [unanswered writes](../../src/replication/README.md#unanswered-writes), and only a whole write counts as progress. The primary released its epoch after the timeout for seals, which is at most 5 s. The grant went to the other member, and the transfer began again.

**Fix.** That wait has the timeout of a step of the sync, which doubles with each failed epoch of a member, up to 16 times. It starts at 3 s and 1 s for each listed MiB, or at most 8 s. The conditions that end a merge are unchanged.

**Rejected.** Counting received bytes as progress: the primary learns the volume of a connection only from a whole request.

**Cost.** If the writer's writes reach only the other member, that gets the grant after up to 8 s instead of 3 s. After a long wait in which they reached neither, it is up to 48 s, or 128 s with large writes.

**Limit.** Readers still wait for the transfer. A write that needs longer than the last timeout, such as 32 MiB at 2 Mbit/s, blocks the merge until the third member returns ([K651](k651-wait-for-a-dead-writer.md)).

**Tests.** `SlowWriterTest`.
