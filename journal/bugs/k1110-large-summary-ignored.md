# K1110: a restore ignored a large `.recovery` file

**Found by** a review of the fixes for [K8](k8-history-before-forced-recovery.md) (model-run), and shown in a unit test.

**How it showed.** The restore had the file, and still served the history from before the forced recovery.

**Cause.** The summaries were a field of the cluster record, and those beyond 512 KiB were dropped without a message. A summary has an entry for each disk of the cluster.

**Fix.** They have keys of their own, in parts of 64 KiB, which the restore writes before its final cluster record. Nothing is dropped.

**Rejected.** Dropping the boot counts of a large summary loses the evidence of rollbacks. Refusing the restore refuses a large cluster.

**Cost.** One more kind of key in metadata format 3. The cluster record, which each creation of a volume rewrites, is small again.

**Test.** `WitnessedForkRestoreTest.SummaryThatExceedsATransactionRevealsIt`.
