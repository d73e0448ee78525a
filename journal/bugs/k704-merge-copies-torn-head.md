# K704: a merge copies the head of an interrupted checkpoint as damage

**Found by** an independent test of snapshots (model-run).

**Symptom.** A backup was killed during the checkpoint of a 200 MiB discard, while a deleted layer was not merged yet. After its restart it reported damage, and its images grew until the disk was full.

**Cause.** The merger froze the head, whose punched and overwritten blocks fail their checksums until the checkpoint is repeated. It stored each as fragments, in two slots.

**Fix.** A merge reads no *hidden* block: one that the next live layer's table replaces, or else the head's table or the unfinished checkpoint. The lower layer gets a damaged entry without data for it,
so a wrong decision would be a failed read and never an old block. A damaged table sector hides nothing. Reading the head's table needs its lock, so the head is consulted only
after a step has failed; until then, an invalid block fails the step instead of being copied. This also fixes K511, an unreadable sector that only a deleted snapshot has.

| Option | Result |
| --- | --- |
| Wait for the checkpoint before the head is frozen | Not built: on a full disk the checkpoint waits for the merge |
| Mark a torn layer in the state entry | Not built: layers that 0.3.0 has frozen have no mark |
| Skip hidden blocks (chosen) | One rule for torn, punched and unreadable blocks |

**Cost.** One more table page is read for each 2 MiB that a merge moves out of a deleted layer. After a failed step, each further step of that merge waits for the running checkpoint.

**Tests.** `LayerTest.MergeDoesNotTakeInterruptedCheckpointForDamage`, `SnapshotRepairTest.SnapshotWithAnUnreadableSectorIsFreed`, `test_merge_after_interrupted_discard`.
The first version of the unit test passed without the fix, because the checkpoint was repeated before the deletion applied.

**A bug of the first version.** The simulator found it in one of 2,000 seeds with full disks. A copy replaced the failed checkpoint, whose records still counted as hiding the blocks that the copy had written, so those were freed.
During a copy, the records now hide only blocks that it has not reached. `LayerTest.FailedCheckpointHidesNoCopiedBlock`.

**A race in the test's setup** failed a run of CI. The test needs the merger's pause after three rounds, and wrote for 12 s to reach it. But a round begins only when the merger's
retry, every 500 ms, finds no checkpoint running. In 24 runs the third round came between 1.5 and 13 s after the deletion, and once not at all: the merge then ended as soon as the writer was idle.
The setup now writes until the third round's head exists and has contents, and begins again if a round completes the merge. The trigger and the assertion are unchanged.
It passed 120 of 120 runs on a busy machine, and shows the bug on 0.3.0 in 8 of 8.
