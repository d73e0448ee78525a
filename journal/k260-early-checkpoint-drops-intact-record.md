# K260: An early checkpoint dropped an intact record

**Found by** the regression test of [K172](k172-damaged-neighboring-records.md), on a busy machine. It failed in 8 of 12 concurrent runs.

**Symptom.** Two records shared a block, and each was damaged on another member. If one of those started late, the block gave `corrupt data` permanently.

**Cause.** Since [K138](k138-damage-without-checksum.md), a primary that lacks a voter checkpoints through `complete_seq`, so that the lagging member can copy around a damaged record.
The shared block became damaged as a whole, and the only intact copy of the neighboring record left the log.

**Fix.** The primary does not raise `stable_seq` for this if any live record starts or ends inside a block that is known to be damaged. All 12 concurrent runs then passed.

**Cost.** Such a chunk waits for the missing member, as it did before that change.

**Not covered.** A primary that already serves still checkpoints a damaged record that no responsive voter has.

**Tests.** `DamageTest.RecordsThatShareADamagedBlockStayLoggedWhileAMemberIsAbsent`, `test_damaged_neighboring_records[late-start]`.
