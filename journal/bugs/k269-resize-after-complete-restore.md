# K269: after a complete restore, any node that was down blocked a resize

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** Once the leader had changed, a restored volume's first growth by a chunk was refused: the node "may hold chunks that were added after" the backup.

**Cause.** `CheckCanAddChunks` required a report to the present leader, and ignored the stored conclusion of an earlier one.

**Fix.** It skips the nodes that are reconciled.

**Test.** `SummaryRestoreTest.ResizeAfterACompleteRestoreNeedsNoNodeThatIsDown`.
