# K232: Staged records filled a disk

**Found by** an independent test of the store (model-run).

**Symptom.** A member with a small log wrote 133 MiB of overflow files for a chunk of 8 MiB, and never caught up.

**Cause.** It copied blocks only if an empty record did not fit its log, and tried that once in an epoch.

**Fix.** It copies whenever the next record does not fit, at most once a second after a failure.

**Cost.** One fetch is wasted before the copy.

**Tests.** `test_staged_records_fill_disk`.
