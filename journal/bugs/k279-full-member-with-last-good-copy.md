# K279: a move off a full disk gave up the last good copy of a block

**Found by** an independent test of recorded histories (model-run).

**Symptom.** A block was damaged on two members, and intact on a third that lagged on a full disk. After a node was added, the block read as `corrupt data`.

**Cause.** Only a member that is in sync is a source of repairs, and the controller replaced the lagging one.

**Fix.** While a chunk is damaged, a running member that lags is kept, unless its disk has failed or its node is drained or removed.

**Cost.** Reads of the block wait (V1), and the chunk has two current copies, until space is freed, the block is overwritten, or the node is drained.

**Test.** `DamagedChunkTest.FullMemberWithTheLastGoodCopyIsNotReplaced`.

**Still open.** The wait of the reads has the expected failure `DamageTest.DISABLED_FullMemberWithTheLastGoodCopyServesARead`.
