# K1043: the witness report omitted writes that had been committed

**Found by** an independent test of the fixes of [K320](k320-read-write-disappears.md) and [K1000](k1000-third-member-skips-records.md) (model-run), on real processes. The fix of K320 caused it.

**How it showed.** With one member down, the first bulk writes after a snapshot were committed and read, and their replies were lost. Both members crashed, and one was rolled back in place. After the merge, 21 of 24 writes read as zeros.
If the old primary had checkpointed them, the merge also appended too few no-ops. That member then skipped a later, acknowledged write, and the replicas differed.

**Cause.** The client listed a write only if its current call had been sent. After a stale snapshot ID, a bulk write is repeated without its payload. The next primary lacked that payload and refused, which started a new call that waited for the window.
That refusal says nothing about the earlier attempt. A stale snapshot ID, a lack of space and a held dependent ended a call in the same way, also for a fenced writer.

**Fix.** A call counts its attempts without a definitive answer, across all of its starts. A write is listed while that count is positive. If its own call is inactive or omits the payload, a second call sends it to the merge.

**Cost.** A merge that relies on the writer also waits for writes that lack space after an unanswered attempt, and for dependents that were sent before they were held. On full disks, it must store the former, so by reading K1040 has more triggers.

**Limits.** A write left the list when it was reported as cancelled, and a follower could not detect a count of no-ops that was too low: [K1005](k1005-diverged-third-member.md).

**Tests.** `WitnessReportTest`: three of its four tests fail without the fix. The original reproduction is not in the suite, because the controller detects the rollback in some runs, and its read then correctly times out.
