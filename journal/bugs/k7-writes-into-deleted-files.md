# K7: writes were acknowledged into a deleted log

**Found by** the project's manual, which gave the interval of the check. An independent test of real processes (model-run) showed it.

**How it showed.** With one member down, a second one's log was deleted. Further writes were acknowledged, and had one durable copy.

**Cause.** A descriptor accepts writes after its file has lost its name. `DiskMonitor` only polled the names, every 0.5 to 10 s.

**Fix.** The store reaches its files through the monitor's view of the disk. After each durable write and each sync, that view looks up
the name, and fails the operation unless the name still has the same file (inode number and creation time). A durable write also
fails if the file has shrunk. The check follows the operation, so there is no window: a later deletion destroys a copy that existed
when it was acknowledged. A link count from `fstat` would have missed a file that was moved away.

**Cost.** One `statx` on a cached directory entry for each log write.

**Tests.** `DriveFailureTest.NoWriteIsAcknowledgedIntoDeletedLog`, `...TruncatedLog` and `...ReplacedLog`.
