# K271: a second restore of one backup ignored the saved summaries

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** A deleted volume was served, and a rolled-back member gave a stale read, although every controller had the evidence in its state directory.

**Cause.** A first fix of [K242](k242-saved-summaries.md) took each saved summary from after another restore of the backup for that of a rehearsal.

**Fix.** That rule is removed. The file names its etcd prefix and members, which already excludes a rehearsal.

**Test.** `SummaryRestoreTest.SavedSummaryKeepsADeletionAcrossASecondRestoreOfOneBackup`.
