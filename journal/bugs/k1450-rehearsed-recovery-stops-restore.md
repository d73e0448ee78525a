# K1450: a rehearsed forced recovery stopped a later real restore

**Found by** an independent test of the controller's fixes (model-run), on real processes. No release had it.

**How it showed.** A rehearsal on copies ran `force-recover --merge-only`, with the cluster's `controllers` and credential directory. The real cluster later restored a newer backup, and a chunk with three intact replicas stayed unavailable.
Removing the `.recovery` files did not help. The only exit was a forced recovery, which erased two replicas, so one damaged block on its source was lost.

**Cause.** The fix of [K1360](k1360-k1361-incomplete-recovery-record.md) adopted the recovered chunks of a summary that could be a rehearsal's. The leader then published them to every disk as confirmed.

**Fix.** That fix is undone: such chunks count only once the summary's restore is confirmed.

**Cost.** K1360 is open again. It takes two restores, a forced recovery between them, and the loss of every disk and state directory that saw it. This bug took one rehearsal and one restore.

**Test.** `test_rehearsed_recovery_stops_real_restore` fails without the fix.
