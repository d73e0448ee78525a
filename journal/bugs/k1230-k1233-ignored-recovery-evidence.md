# K1230, K1233: a restore undid a forced recovery of which it had evidence

**Found by** an independent test of the operator's tools (model-run), which checked the argument of [K8](k8-history-before-forced-recovery.md). Each showed in 3 of 3 runs on real processes.

| ID | How it showed | Cause |
| --- | --- | --- |
| K1230 | The survivor was rolled back, and the new members were removed as lost. With the `.recovery` file, the cluster became healthy and served the earlier data | Summaries had only the version of the cluster's last recovery, and not its volume. The old members agreed, and none had changed its disk |
| K1233 | A running reader read the later write, and after the restore the earlier one | Only writers reported the recovery's writer epoch |

**Fix.** The rule for a running writer now takes every source: while no reported record has the recovery's writer epoch, the volume's chunks wait for further nodes or a forced recovery.

| Source | Has that epoch from |
| --- | --- |
| The volume's record, and so every summary | The first writer's open after the recovery, in the transaction that completes it |
| The `.recovery` file | The end of the command |
| A reader that opened after the recovery | Its first successful read. It then reports every 3 s, like a writer |

**Rejected.** Putting the epoch into every summary at the recovery's commit. A restore just then would find it on no replica, and ask for a forced recovery of the volume's intact chunks too.

**Cost.** A modified reader can make its own volume wait for a forced recovery after a restore, as a writer could. So does a `.recovery` file after a deliberate return of all disks to copies from before that recovery, if the backup is older too.

The rule is for the volume, so another chunk's record could satisfy it: [K1310](k1310-other-chunk-hides-recovery.md).

**Not done.** A reader from before the recovery reports nothing. The tester also proposed to keep the record in the credential directory, to list each issued chunkserver there, and to write the file in a repeated command. [K8's eighth fix](k8-history-before-forced-recovery.md) has the results.

**Tests.** `RecoveryEvidenceTest`. In `test_late_replica_deleted_after_members_replaced`, the restore now knows of the recovery, so its setup forces a full recovery instead of a merge.
