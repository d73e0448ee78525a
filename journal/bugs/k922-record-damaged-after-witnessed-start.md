# K922: a record that was damaged after a witnessed start stopped its chunk

**Found by** reading the fix of [K921](k921-damaged-record-behind-witnessed-start.md), and shown on real processes by an independent test of the core (model-run).

**How it showed.** A primary started an epoch alone, with the writer as its witness and with a record that no other member had. That record was then damaged. With all three members running, the epochs rotated without end.

**Cause.** That log ends with records of an epoch that the others have not started. They may have been rolled back, so the merge kept the whole log, and no follower could fetch the record.

**Fix.** Another primary then ignores that reply, as if it were lost, and asks the writers. Their report shows whether that epoch acknowledged anything, and the writer repeats the write.

**Cost.** None beyond a witnessed merge. Without a writer, the chunk waits as in [K651](k651-wait-for-a-dead-writer.md). After a metadata restore, every reply is required, so it still needs a forced recovery.

**Why it stays after a restore.** Take two histories. In the first, no other member started that epoch, and the record was never committed. In the second, one did, a writer that opened after the backup read the record and died,
and that member was rolled back to before its start. The three disks and the restored metadata are equal in both, and no listed writer speaks for the unlisted one. Dropping the record is right in the first, and silently loses a write that was read in the second.
The record's bytes are gone in both, so only the consent to that loss is missing, which is what a forced recovery gives ([K641](k641-damaged-holder-ends-the-wait.md)).

**So it does after the writer's death,** by the same two histories. Seed 26605 of `207f5f2b` showed that, with all three members running. The status then names the damaged member: stop it, and run `cleat node remove`.

**Tests.** `RecordThatIsDamagedAfterAWitnessedStartIsDropped` fails without the fix. `RecordThatIsDamagedAfterAWitnessedStartStopsNoRestoredChunk` is the expected failure.
