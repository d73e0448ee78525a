# K270: a second `node remove` undid a cancellation

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** A removal began with `--no-wait`, and a second command followed it. After `node drain --cancel`, the node was being removed again.

**Cause.** Only the first command's token was stored, so each poll of the second looked like a new removal.

**Fix.** Its polls are marked, like those of a drain. It needs an upgraded command and controller.

**Test.** `AdminTest.PollOfASecondRemovalDoesNotUndoACancellation`.
