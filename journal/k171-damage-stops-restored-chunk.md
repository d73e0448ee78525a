# K171: One damaged record stopped a restored chunk

**Found by** [the simulator](simulated-stalls-after-restore.md), and by an independent test on real processes (model-run).

**Symptom.** After a metadata restore, a chunk failed one epoch after another, up to 10,000 in 80 s, although all three members had every acknowledged write.

**Cause.** The first merge after a restore requires all three seals, and never left out a required member. One had a damaged record that no other had, so no second member could start.
In one seed the epoch did not even end: a second source that was merely behind hid the first one's error, and each new attempt at the copy counted as progress.

**Fix.** A primary whose recovery has failed three times at damage may leave that member out. All three must still answer, and the other two must hold everything that it has
checkpointed: otherwise one of them was rolled back. A copy reports the damage and not the later conflict. Each such failure delays the next epoch by 10 ms more, up to 500 ms.

**Cost.** If another member was also rolled back, undetectably, the writes that only the damaged member's log holds are lost. That takes faults on two disks.

**Tests.** `DamageTest.UnacknowledgedDamagedRecordDoesNotStopRestoredChunk`, `test_restore_hangs_on_damaged_unacknowledged_record`.
