# K44: an image that was replaced by a copy was not noticed

**Found by** an independent test of disk faults (model-run).

**How it showed.** An image was replaced with an identical copy under a running node, as `rsync` does. After later writes and a
restart, the node served the old data.

**Cause.** `DiskMonitor` checked only that the name existed. Checkpoints went to the unlinked file, and then released their records.

**Fix.** That of [K7](k7-writes-into-deleted-files.md). The monitor keeps each file's ID, and compares it at each open, poll and sync. A checkpoint
into a replaced image fails before it releases anything. The node restarts on the copy and repeats the checkpoint there.

A copy that is older than the last checkpoint is found by the generations of its table pages (K45), and repaired.

**Cost.** A node restarts when one of its files is replaced, even by an exact copy.

**Tests.** `DriveFailureTest.NoCheckpointEndsInReplacedImage`, and the simulator's fault `replace_image_with_copy`.
