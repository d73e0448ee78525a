# K310: checkpoints ran in bursts

**Symptom.** Beside a bulk load of 40 MiB/s on a disk, the commit p99.9 was 25 to 35 ms.

**Cause.** A bulk record's credit for checkpoints was cut to 128 KiB. So each checkpoint fell behind, lost its pacing, and then filled a queue of 10 ms.

**Fix and cost.** See [background-limit.md](../background-limit.md).

**Test.** `CommitLatencyTest` in `store_test`. Without the fix, its commits take up to 17 ms, against a bound of 0.75.
