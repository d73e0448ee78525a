# K325: a checkpoint in an epoch that never served stopped a restored chunk

**Found by** the simulator, in one of 4,860 seeds that each had a restore or a forced recovery among their faults. Seeds 44929 and 69252 of
[an earlier run](simulated-stalls-after-restore.md) ended in the same way, but were not replayed.

**Symptom.** After a restore the grant went round the three members without end. One released it because "the image is damaged".

**Cause.** That member had the only copy of an unacknowledged record, with a damaged payload. It started an epoch alone, and there checkpointed through a seq that the others had
checkpointed long before. The merge took that checkpoint's stable epoch for proof that another member had been rolled back, and so never gave up the record.

**Wrong guess.** That the store had raised the stable epoch of an unchanged checkpoint. With that case excluded, the seed's trace was identical.

**Fix.** The stable epoch counts as such proof only if the checkpoint is above those of the other two. It adds no I/O.

**Test.** `ReduceDamagedLogTest`. The seed passes with only this change.
