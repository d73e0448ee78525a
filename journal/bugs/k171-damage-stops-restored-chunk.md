# K171: One damaged record stopped a restored chunk

**Found by** [the simulator](simulated-stalls-after-restore.md), and by an independent test on real processes (model-run).

**Symptom.** After a metadata restore, a chunk failed one epoch after another, up to 10,000 in 80 s, although all three members had every acknowledged write.

**Cause.** The first merge after a restore requires all three seals, and never left out a required member. One had a damaged record that no other had, so no second member could start.
In one seed the epoch did not even end: a second source that was merely behind hid the first one's error, and each new attempt at the copy counted as progress.

**Fix.** A primary whose recovery has failed three times at damage may leave that member out. All three must still answer, and the other two must hold everything that it has
checkpointed: otherwise one of them was rolled back. A copy reports the damage and not the later conflict. Each such failure delays the next epoch by 10 ms more, up to 500 ms.

**Beside a rollback.** That fix dropped the member's whole log. If another member was rolled back undetectably, it lost intact writes. A scenario showed the same without any restore:
one damaged block made an ordinary merge leave out the only holder of a write. After a restore or a restart, the merge now keeps that member's records of the merged epoch.
It gives up only unreadable ones that nothing shows to be committed: neither `complete_seq`, nor a later record's `completed_below` or writer epoch. `rollback.pml` has the rule.

**What no rule can fix.** If the last record is damaged on one disk and rolled back on the other, both copies are destroyed. The three disks then equal those of a write that was never acknowledged.

**Cost.** A seal reads the unstable records that lie in known damage.

**Tests.** `DamageBesideRollbackTest`, `RestoredDamageTest`, `test_restore_hangs_on_damaged_unacknowledged_record`.
