# K88: discards did not free a full cluster

**Found by** independent tests of full disks and of the mount (model-run).

**How it showed.** All data was discarded or deleted, and writes still failed with `no space`.

**Causes and fixes.** Only a checkpoint frees a discard's blocks, and three things kept it from running.

| Cause | Fix |
| --- | --- |
| A checkpoint was due after an interval of log, or on an idle log. Retries and small discards gave neither | On a disk that is low on space, the waiting checkpoints run each second |
| An absent member retained the discard | There, no retention holds a record at or below the last stable discard |
| A full replica could not log the writes before the discard, and its copy stopped at the first block with data (also K89) | After `no space`, a follower asks its source for the holes alone, which need no space (C6) |

A full backup also filled its log with records that it could not checkpoint, and each retry pinned all of them, even against a floor.
It then had no room for the discard, once the quorum needed it. It now logs payloads only while something waits for it, and a retry grows only
to reach a discard.

**Rejected.**

- No retention at all on a low disk: a short absence would then need a copy, onto a disk with little room for one.
- Starting a block copy whenever the log is full. The source then drops the retained records, even if nothing was discarded.
- Refusing payloads by the free space. Overwrites need none, so a failed checkpoint is the better signal.

**Cost.** A low disk coalesces overwrites for 1 s at most. A full backup falls behind a log's worth earlier, and has its source read the block table for
a ninth of the time. A source of an earlier release sends the data along with the holes.

**Tests.** `SpaceTest.DiscardFreesLowDiskWhileLogIsNeverIdle`, `FullDiskTest`, and `test_freeing_space.py`.
