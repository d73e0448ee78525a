# K43: one damaged record made a node delete its replica

**Found by** an independent test of real processes (model-run).

**How it showed.** With one member down, one bit flipped in each of the other two logs, in different records. Both nodes deleted their
replicas at the next start, and 100 of 100 acknowledged writes were lost, although each had a good copy.

**Cause.** Recovery deleted a replica that had a damaged payload, or lacked a file, before it knew the state of the other members.

**Fix.** Recovery deletes nothing of a replica. A damaged payload leaves the record's identity intact, so the replica can still say
that the record exists, which is all that a merge asks. The record stays in the log, its range is known damage (V2), and the primary
repairs the blocks from another member. A forced recovery passes on a record with no other copy without its payload (V3). A replica that lacks its
image or a record is reported lost, and stays on the disk until the controller has replaced it.

**Rejected.** Keeping the replica but barring it from the vote, which was the first idea. In the case above two members are barred, so
it needs a forced recovery and loses a write that has a good copy. Repairing the record itself from a peer's log: the peer may have
checkpointed it, so the repair of blocks is needed anyway.

**Cost.** A lost replica keeps its log space until it is replaced. All bytes of a damaged record count as damaged, not only the block
that failed. One damaged byte of an overflow file still makes its replica lost, since the file has one checksum.

The first version left a damaged replica out of a merge only if it was the only one. An independent test (model-run) showed (K146) that a damaged
record that was never acknowledged then stopped a chunk whose members all knew of other damage. After three failed epochs, a merge now
leaves out one of them at random.

**What remains.** No replica is left out while a restore or a copied directory needs all replies. Such a record then stops the chunk.

**Tests.** `DamageTest.DifferentDamagedRecordsOfTwoReplicasAreRepairedFromEachOther`, `DamageTest.DamagedRecord*`,
`CorruptionTest.MissingImageRetiresOnlyItsReplicaAndDeletesNothing`. The store's tests that asserted the deletion now assert that the
record or file is kept, and that its bytes cannot be read.
