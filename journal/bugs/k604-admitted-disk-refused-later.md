# K604: A disk that a restore has admitted is refused at its next start

**Found by** the simulator: seed 31409 of commit 3a1152c5. It lost nothing.

**Cause.** A disk was rolled back, and the metadata was restored from before its previous boot. The record's log position then says nothing about that disk, so it is admitted, and the chunks' first recovery
merges all three logs. A peer had still reported the position from before the rollback, and the leader keeps the highest one for a disk ID. At the next start the record is current, and the disk is refused as outdated, unless its log has passed that position.

**Fix.** A position belongs to one boot. A registration replaces the leader's positions, a peer forgets its own at the first ping of a later boot, and the leader ignores a peer's that are from before the last registration.
An ordinary registration has passed all of those, so no evidence is lost.

**Rejected.** Refusing the disk at once: a peer that is stopped during that registration would still cause the later refusal.

**Test.** `ReplaceDiskTest.DiskThatARestoreHasAdmittedIsNotRefusedLater`.
