# K921: a damaged record that no follower had stopped its chunk for good

**Found by** the simulator, in 2 of 8,000 seeds. It is a regression of the fixes for [K320](k320-read-write-disappears.md) and [K1000](k1000-third-member-skips-records.md).

**How it showed.** A primary crashed with a write that only its own log had, and that record's payload was damaged. It restarted beside one backup, with the writer as the witness.
After the third member had returned, the epochs rotated without end: no member could fetch that record.

**Cause.** A merge of all three logs may drop such a record, unless the damaged log ends with a record of a later epoch, which used to prove that two members had started that epoch (`ReduceDamagedLog`).
A witnessed start now logs no-ops and repeated writes before any follower has started, so the primary gave that proof by itself.

**Fix.** A merge of two logs accepts no witness if it has a record above the complete prefix whose only copy is damaged. No follower could start with that record anyway.

**Options not taken.** Ignoring a start's own records in `ReduceDamagedLog` could drop repeated writes that were acknowledged before a rollback. Repairing the record from the writer's held copy would let the chunk serve at once, but is a new way into the log.

**Cost.** None measured.

**Left.** The record can be damaged after such a start, before any follower has fetched it: [K922](k922-record-damaged-after-witnessed-start.md).

**Test.** `ThirdMemberEndsTheWaitForAnUnansweredDamagedRecord` fails without the fix. Both seeds pass with it.
