# K74: a large snapshot made a file system unwritable

**Found by** an independent test of the mount (model-run).

**Symptom.** With logs of 16 MiB, every call failed from about 40,000 files on, on every later mount too.

**Cause.** The journal was written in parts of 8 MiB, and a write may take only a quarter of a log.

**Fix.** Entries and snapshots are written in parts of 128 KiB, the last part first. The part that replaces the end marker commits
the entry, so the format is unchanged. Writes of file data still have up to 1 MiB, which the manual states.

**Cost.** One round trip for each 128 KiB of a snapshot.

**Tests.** `LargeEntryFitsSmallestLogAndIsAtomic` and `test_snapshot_exceeds_log_quarter`.
