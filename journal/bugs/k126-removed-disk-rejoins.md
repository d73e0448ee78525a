# A removed disk returned to service without a restart

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** A removed disk that was emptied or mounted again, or was in a restored backup, became active and got new chunks. They were lost when the operator took it out.

**Cause.** Any registration ended a removal, and a chunkserver starts a disk's node again by itself. The removal was stored only in etcd.

**Fix.** A removal stores the tokens of the chunkserver's process, taken from all of its disks, since the removed one may never have started in it. A registration with such
a token stays removed. A node also remembers that it was told of its removal, and a leader that lacks it repeats it.

**Left.** A restart of the daemon returns a disk that is still in its configuration to service, as documented. So does a restore after which the disk's node starts again.

**Tests.** `SummaryRestoreTest.NodeThatWasRemovedAfterTheBackupStaysRemovedUntilItRestarts`, `test_removed_disk_rejoins_without_restart`.
