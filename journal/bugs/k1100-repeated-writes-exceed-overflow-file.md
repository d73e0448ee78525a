# K1100: a primary aborted while it staged over 64 MiB of repeated writes

**Found by** rerunning the reproduction of [K1060](k1060-held-request-budget.md) with its fix (model-run). The fix of [K320](k320-read-write-disappears.md) introduced it.

**How it showed.** The new primary of a witnessed merge ended with `invariant violated: file_bytes <= kMaxFileBytes`.

**Cause.** `StageNewRecords` limited a batch only by its number of records. One that did not fit the log went to a single overflow file.

**Fix.** A batch ends at 16 MiB.

**Test.** `RepeatedWritesAreStagedInSeveralFiles` aborts without the fix.
