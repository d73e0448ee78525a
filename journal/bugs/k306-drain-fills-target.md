# K306: a drain just after a bulk write filled its target

**Found by** an independent test of real processes (model-run).

**Symptom.** A chunk of 128 MiB moved to a disk of 160 MiB. Twelve small chunks followed, filled the rest, and stayed degraded beside the empty, drained node.

**Causes.** The copy began with a size of 68 MiB, as a change of less than half waited 5 s for its report. It ended before the target had reported low space, so the old replica was deleted. And a draining node was never a target.

**Fix.** Fresher sizes alone cannot be enough: a size omits the logs, and writes continue during a copy. So the decision that cannot be undone, the promotion, is the one that checks.

- If the chunk's latest size no longer fits, the promotion waits for the target's next report of its space. A full target loses the learner, and the old replica stays.
- A node reports low space from the sample in the same heartbeat, and a change of a size by over 4 MiB with its next heartbeat.
- A member that lags on a full disk is replaced even if its chunk's size is still zero, and by a draining node if no other has space. The drain resumes when one has.

**Cost.** A promotion onto a disk with little space waits about 1 s more. A node that was `drained` can be `draining` again; `cleat node remove` excludes that.

**Result.** 90 s after the drain, the target has 121 MiB free and no chunk is degraded. Before, it had none free, and 12 of 13 chunks were.

**Tests.** `FullDiskTest.DrainRightAfterBulkWriteLeavesItsTargetFreeSpace` and `ReplicaReturnsToDrainedNodeIfItsTargetFills`.
