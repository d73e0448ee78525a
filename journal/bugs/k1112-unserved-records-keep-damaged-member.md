# K1112: the records of a witnessed start kept a damaged member in every merge

**Found by** the simulator: the seeds 27737, 42391 and 45407 of commit `c318a2ad`.

**How it showed.** All three members ran, and the chunk never served. Each epoch ended with "the image is damaged". The status still told the operator to start a node that was running.

**Cause.** A damaged primary had merged with one lagging member and the writer as its witness. Such a start adds no-ops and repeated writes in the new epoch. The other member could not copy the damaged block, so it never started.
When the third returned, the merge should have left out the damaged member. But it took a record of a later epoch as proof that a second member had started that epoch, and so had been rolled back.

**Fix.** A process knows the epochs that it has started only as a primary that did not serve, and a damaged one reports their number in its seal. Their records were never acknowledged by it, so they are no such proof.
If the other two had served with them, one of those would show a later epoch.

**Rejected.** Refusing the witnessed start beside damage would stop chunks that can serve with a floor (V4).

**After a restart.** That knowledge is not stored, so the chunk still waited if the damaged member's process restarted. A simulator scenario showed that.
After every three recoveries that have failed at damage, another primary now ignores that member's reply once, and asks the writers, as in [K922](k922-record-damaged-after-witnessed-start.md). That is the merge which stopping the member used to allow.
Storing the knowledge would need a durable write before each epoch serves, and a rollback could restore it. Without a writer, the chunk waits as in [K651](k651-wait-for-a-dead-writer.md).

**Cost.** None in bytes: the number is in the unused upper half of a flag.

**Tests.** `ReduceDamagedLogTest.RecordsOfUnservedEpochsShowNoRollback`. The three seeds failed just before this fix, and passed with it. `RestartAfterAWitnessedStartStopsNoMerge` fails without the second fix.

**A wrong alarm.** The seeds 44942 and 54860 reported a lack of acknowledged records without a cause. Their merges had waited for a record that injected read errors made unreadable, which shared that coverage marker. It now has its own, which still needs damage or a read error.
