# K154: A mount's discards delayed commits

**Found by** an independent test (model-run) of the fixes for [K75](k75-unbounded-discards.md) and [K122](k122-lost-discards.md).

**Symptom.** With 12,000 free gaps and a limit of 1,000 IOPS, an appending log slowed down after a `fallocate` and after each mount.

**Cause.** `JournalWriter::AppendEntry` waits for every earlier dependency, and each append needs an entry. `TrimFreeSpace` sends a query and a discard
for each gap, unpaced and within the volume's limit.

**State.** Open, and no fix was tried. `282ee11` has the first form, but not the second.

**Test.** `test_fragmented_space_delays_commits`, an expected failure.
