# K851: appends that rewrite a file's end starve reads of that end (partly fixed)

**Found by** a test of [K729's fix](k729-starved-reads.md) (model-run).

**Symptom.** On a link of 250 Mbit/s, a reader's read of a whole file of 768 KiB returned only when the appends stopped.

**Cause.** Each such append moves the file's last unit of 64 KiB. The read started again from its first byte, and took longer than the interval between two appends.

**Fix.** From its third attempt on, a read of over 512 KiB keeps the units below every truncation and unmapping since it read them. The longest read of that test then took 0.08 s, in one run.

The fix first applied to every read. A review (model-run) pointed out that it joins an old start with a newer end, which the manual permits only above that length.

**Open.** A shorter read still starts again. A reader that cannot fetch the last unit and the journal between two appends still starves. It cannot use the old unit, which the writer may already have discarded or reused.

| Rejected, not built | Why |
| --- | --- |
| Keeping each old unit in a deleted file for some seconds | 1,000 appends a second would hold hundreds of MiB |
| Delaying the reuse by a fixed time | The answer would depend on clocks, and on the writer's release |
| Pausing the appends | The writer never waits for a reader |

**Tests.** `FileSystemTest.RepeatedReadKeepsOnlyUnchangedUnits` and `test_appends_over_trailer_starve_reads_of_end`. `test_appends_over_trailer_starve_slow_reader` is an expected failure.
