# K140: after a restore, an obsolete replica or a damaged store was kept for good

**Found by** an independent test of the metadata (model-run), and again by the long outside check (seed 817, commit 8964da4).

**Symptom.** A node with a damaged store stayed down, because it "may have writes that restored chunk ... lacks", although its chunks were healthy.

**Cause.** A replica from before a restore is [explained](k53-late-replicas-deleted.md) only by the chunk's present members. If it was the newest member and was then replaced,
as a rolled-back one is, the two older members prove nothing. The node then retained it and was no longer reconciled, through any number of later restores.
Damage at any later time found it in that state. Separately, a node did not save a record whose members a restore had not changed. After a second
restore, that record seemed to be from before the first, and no member that was added in between could explain it.

**First fix.** The leader remembered the members with a damaged store, in memory. That missed rolled-back and removed members, and every later leader.

**Fix.** A proof stays valid, so it is stored. Before a restored chunk may change its members, each replica that it explains and that took no part in its first recovery is
listed in its node's record. A disk that is reconciled stays so until the next restore, and its list is dropped. The learner of the verified record is listed too, since it may not have saved any record. A node saves each record that a restore has changed.

**Rejected.** The verified membership in each chunk's record would be simpler, but that record has a fixed size and is part of the wire format.

**Cost.** The repair of such a chunk starts up to 0.5 s later. A node's record grows by 8 bytes for each such replica, up to 64 KiB.

**Tests.** The five cases of `ObsoleteReplicaRestoreTest`, which fail without the fix, and `test_damaged_store_is_kept_after_restore`.
