# K255: Serial record reads prevented a seal

**Found by** an independent test of the fix of [K171](k171-damage-stops-restored-chunk.md) (model-run).

**Symptom.** With one member down, a primary crashed with 1,024 uncommitted writes into its known damage. It restarted on a disk that takes 10 ms, and the chunk served no write for 35 s.

**Cause.** Each seal reads such records, to report those whose payload is lost. It read one at a time, which took 10 s. The seal's timeout is at most 5 s, and each epoch began again.

**Fix.** Up to 128 of those reads run concurrently.

**Rejected.** Reporting only the records that log recovery marked as damaged. That omits those which became unreadable since.

**Second fix.** A disk that could not complete all those reads within 5 s at that depth still prevented the seal. A seal now waits for them for at most 250 ms.
Each record remembers whether its last read failed, and one that is not read in time keeps that result. So an unread record stays in the merge, which is the safe side.
If it is unreadable, the fetch fails, and the next seal reports it.

**Tests.** `SealRulesTest.ReplyListsUnreadableRecordsWithoutWaitingForSlowReads`, `test_serial_record_reads_prevent_seal`.
