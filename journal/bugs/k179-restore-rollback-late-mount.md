# K179: a restore, a rollback and a late mount lost writes

**Found by** an independent test of recorded histories (model-run).

**Symptom.** One member lagged, one was rolled back in place by many seconds, and the third started on an empty directory after a restore. The first two merged,
and 40 of 40 writes were lost.

**Cause.** The restore discarded the log positions that show a rollback, and the first merge excuses a member on another disk.

**Fix.** A controller keeps the positions of metadata that it discards, and verification compares them as [K9's](k9-restore-rollback-removal.md) boot counts.
The first merge also waits for a member that is known to lack its mount. If the controllers have restarted and the empty directory looks like a wiped disk, this is the rest of K9.
Waiting for every node on a new disk was rejected: one replaced disk would stop its chunks after each restore.

**Test.** `RestoredPositionTest.ControllerRevealsRollbackWithinABoot`. The wait for a missing mount has none.
