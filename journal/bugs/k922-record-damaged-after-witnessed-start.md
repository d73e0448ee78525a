# K922: a record that was damaged after a witnessed start stopped its chunk

**Found by** reading the fix of [K921](k921-damaged-record-behind-witnessed-start.md), and shown on real processes by an independent test of the core (model-run).

**How it showed.** A primary started an epoch alone, with the writer as its witness and with a record that no other member had. That record was then damaged. With all three members running, the epochs rotated without end.

**Cause.** That log ends with records of an epoch that the others have not started. They may have been rolled back, so the merge kept the whole log, and no follower could fetch the record.

**Fix.** Another primary then ignores that reply, as if it were lost, and asks the writers. Their report shows whether that epoch acknowledged anything, and the writer repeats the write.

**Cost.** None beyond a witnessed merge. Without a writer, the chunk waits as in [K651](k651-wait-for-a-dead-writer.md). After a metadata restore, every reply is required, so it still needs a forced recovery.

**Test.** `RecordThatIsDamagedAfterAWitnessedStartIsDropped` fails without the fix.
