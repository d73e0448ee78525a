# K1250: after a cancelled write, a running writer was no witness

**Found by** the simulator, in seed 10810 of an intermediate commit. It was a cost of the fix of [K1005](k1005-diverged-third-member.md), and a part of [K651](k651-wait-for-a-dead-writer.md).

**How it showed.** On full disks, writes were cancelled after a failover had left an attempt of them unanswered. One member then lost power, another restarted, and the chunk waited for the first, although the writer ran.

**Cause.** A delayed copy of such a write may commit and be read. The writer had dropped its payload, so it could not repeat it, and withheld its report.

**Fix.** The writer keeps such writes until an acknowledgment covers them, and repeats them to a merge as it does incomplete ones. That is what a delayed copy would do: the write is applied before the discard, or not at all.
If the merged logs have a gap and a record that excludes the write, it may have been committed in the gap, so that merge still needs the third member.

**Cost.** Up to 16 MiB for a writer. Beyond that, after a fence, and for a write that was refused for another reason, the writer is still no witness. A merge can now apply a cancelled write that had never arrived.

**Tests.** `CancelledWriteTest.IsRepeatedWithoutTheOldPrimary` fails without the fix. Also `OnlyALaterCompletedBelowExcludesAnAbsentCancelledWrite`.
