# K260: An early checkpoint dropped an intact record

**Found by** the regression test of [K172](k172-damaged-neighboring-records.md), on a busy machine. It failed in 8 of 12 concurrent runs.

**Symptom.** Two records shared a block, and each was damaged on another member. If one of those started late, the block gave `corrupt data` permanently.

**Cause.** Since [K138](k138-damage-without-checksum.md), a primary that lacks a voter checkpoints through `complete_seq`, so that the lagging member can copy around a damaged record.
The shared block became damaged as a whole, and the only intact copy of the neighboring record left the log.

**Fix.** A checkpoint keeps the intact bytes as [fragments](k183-partial-write-to-damaged-block.md). That alone still lost the block in 4 of 32 scenarios, where both holders ended with a part of it.
So a repair that finds no whole copy merges the fragments of the members that are in sync, and a copy does not replace bytes that its source lacks.

**Failed attempt.** The primary did not checkpoint early if a record started or ended inside a damaged block. That missed a primary that already served, and made the chunk wait for the absent member. It is removed.

**Rejected.** Keeping the records until a better copy is known: they would fill the shared log, and no lagging member can fetch past a damaged one.

**Cost.** Each attempt to repair a block with no good copy reads it twice more.

**Tests.** `SharedBlockTest`, `DamageTest.RecordsThatShareADamagedBlockStayLoggedWhileAMemberIsAbsent`, `test_damaged_neighboring_records[late-start]`.
