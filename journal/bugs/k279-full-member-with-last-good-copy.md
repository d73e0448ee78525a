# K279: a move off a full disk gave up the last good copy of a block

**Found by** an independent test of recorded histories (model-run).

**Symptom.** A block was damaged on two members, and intact on a third that lagged on a full disk. After a node was added, the block read as `corrupt data`.

**Cause.** Only a member that is in sync is a source of repairs, and the controller replaced the lagging one.

**Fix.** While a chunk is damaged, a running member that lags is kept, unless its disk has failed or its node is drained or removed.

**Cost.** Reads of the block wait (V1), and the chunk has two current copies, until space is freed, the block is overwritten, or the node is drained.

**Test.** `DamagedChunkTest.FullMemberWithTheLastGoodCopyIsNotReplaced`. It destroys the checksum too, since V7 would otherwise repair the block at once.

**Fix of the wait (V7).** The damaged entry still has the block's checksum, which proves a copy right whatever its member lags by. The primary now asks a member that is not in sync for the block,
first from its image and then with its stable records. Reads still wait if that checksum is lost too. It costs up to two reads of the damaged range on that member for each attempt.

**Tests.** `DamageTest.FullMemberWithTheLastGoodCopyServesARead`, and `OutdatedBlockOfFullMemberRepairsNothing` for a copy that must be refused.
