# K604: A disk that a restore has admitted is refused at its next start

**Found by** the simulator: seed 31409 of commit 3a1152c5. It is open, and loses nothing.

**Cause.** A disk was rolled back, and the metadata was restored from before its previous boot. The record's log position then says nothing about that disk, so it is admitted, and the chunks' first recovery
merges all three logs. A peer had still reported the position from before the rollback, and the leader keeps the highest one for a disk ID. At the next start the record is current, and the disk is refused as outdated, unless its log has passed that position.

**Options, neither built.** The admission could reset the position, but peers keep theirs for as long as they share a chunk. Or it could refuse the disk at once, whenever a peer has seen a higher position.

**Test.** `ReplaceDiskTest.DISABLED_DiskThatARestoreHasAdmittedIsNotRefusedLater`, as an expected failure.
