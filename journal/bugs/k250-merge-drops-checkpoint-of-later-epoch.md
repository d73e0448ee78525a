# K250: A merge dropped a checkpoint of a later epoch

**Found by** an independent test of the fixes of K138, K171 and K183 (model-run).

**Symptom.** One member was damaged, and another was rolled back to before an epoch. A checkpointed write of that epoch was lost, although all three ran.

**Cause.** The third member's void records had the same `seq` values, and so seemed to cover the damaged member's checkpoint.

**Fix.** That member stays in the merge if its checkpoint became stable in an epoch that the others have not started. A checkpoint within `complete_seq` reports that one's epoch,
since it may have been taken in an epoch that never served. The model has no checkpoints beside a rollback.

**Test.** `test_merge_drops_checkpoint_of_later_epoch`.
