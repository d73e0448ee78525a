# K254: a truncation stopped a reader with many concurrent calls

**Found by** an independent test of the mount (model-run).

**Symptom.** 1,500 threads called `fstat` on a reader, and the writer shortened the file. The mount then answered nothing for over 130 s.

**Cause.** The calls waited for a [reload](k73-reader-errors.md), and filled the limit of active requests, so the mount did not receive the reload's own.

**Fix and cost.** As for [K236](k236-waiting-opens.md): only the buffers of reads and writes count.

**Test.** `test_truncation_hangs_busy_reader`.
