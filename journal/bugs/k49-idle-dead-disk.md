# K49: an idle replica on a dead file system or a hung disk counted as in sync

**Found by** an independent test of disk faults (model-run).

**How it showed.** After the XFS of an idle backup had shut down, or its device had hung, `cleat status --check` passed and nothing was rebuilt.

**Cause.** The monitor's read of `identity` was the only probe of an idle disk. It was skipped if the open failed, because that may be a lack of
descriptors, and it had no timeout.

**Fix.** The monitor keeps the file open, and reads through that descriptor when an open fails. A check that is unanswered for 20 s
makes the node report a failed disk, so that it gets no grants or replicas and its own are rebuilt. The report ends when the disk answers.
A final failure would have been simpler, but a pause of a storage network would then stop every node until someone restarts it.
The monitor counts its own intervals instead of reading the clock, so a paused process blames no disk.

**Cost.** One descriptor for each disk. A disk that stalls for over 20 s causes copies, which are cancelled if it returns in time.

**Tests.** `DriveFailureTest.IdleReplicaOnFileSystemThatHasShutDownIsRebuiltElsewhere`, `IdleReplicasOnHungDrivesAreRebuiltElsewhere`
and `HungDrivesReturnToServiceWithoutRestart`.
