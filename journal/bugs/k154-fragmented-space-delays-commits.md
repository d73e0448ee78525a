# K154: A mount's discards delayed commits

**Found by** an independent test (model-run) of the fixes for [K75](k75-unbounded-discards.md) and [K122](k122-lost-discards.md).

**Symptom.** With 12,000 free gaps and a limit of 1,000 IOPS, an appending log slowed down after a `fallocate` and after each mount.

**Cause.** `JournalWriter::AppendEntry` waits for every earlier dependency, and each append needs an entry. `TrimFreeSpace` sends a query and a discard
for each gap, unpaced and within the volume's limit.

**Fix.** A `fallocate`, truncation or write that needs over 16 discards completes them before it changes the metadata, so only its own file waits.
The trim pauses after each step for ten times that step's duration, from 20 ms to 1 s. It does not pause on a full cluster or after the unmount.

**Cost.** Such a call waits for its discards. Space that a crash left behind returns later: 12,000 gaps take at least four minutes.

**Tests.** `test_fragmented_space_delays_commits` and `tests/unit/fs/discard_test.cc`.
