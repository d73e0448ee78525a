# K12: a forced recovery preferred a partial replica

**Found in** the journal of partial replicas. An independent test of the operator's tools (model-run) showed the loss on real processes.

**Symptom.** The recovery took a replica that was still copying, and deleted a complete one on a running node, without asking for `--discard-replicas-on`.

**Cause.** `CoversLog` assumed that a later started epoch has all that earlier ones committed. A partial replica starts an epoch without the writes below its floor.

**Fix.** Nodes report their floors. A partial replica covers no log that has anything between its checkpoint and its floor. If each replica has writes that the other lacks, the command refuses,
and proposes the complete one as the source.

**Not fixed.** If the operator accepts a source that was copying blocks, a lost write may be present in part. The copy has overwritten the older bytes, and no other replica
has the rest, so no state without a torn write exists to recover. The runbook says so. Merging the complete replica with the partial one's records would lose nothing, but
[a forced recovery assumes one log](../forced-recovery.md#the-source).

**Cost.** One more refusal that needs the operator's decision. A chunkserver of `282ee11` reports no floor.

**Tests.** `CoversLogTest.PartialLogCoversNoWriteBetweenItsCheckpointAndItsFloor` fails without the rule, and so does `test_forced_recovery_prefers_partial_replica`.
