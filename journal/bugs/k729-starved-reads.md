# K729: appends that rewrote a file's end starved reads of unchanged bytes

**Found by** independent tests of the mount and of the file library (model-run).

**Symptom.** A reader's read of a file's first MiB returned only when the writer stopped, after 25 s.

**Cause.** The fix for [K442](k440-requests-of-killed-process.md) raises the file's `truncation_count` at each such append, and any read of the file repeated if that count had changed.

**Fix.** `Metadata` keeps the offsets of its last 65,536 truncations and unmappings in memory. After a change of the count, a read repeats only if one of them is below its end,
if it ends at the end of the file, or if the offsets are unknown, as after a dump. Shrinking truncations are covered too.

**Left.** A read that includes the rewritten unit, or passes the end of the file, still repeats until no such append overlaps it ([K851](k851-starved-reads-of-end.md)).
Returning only the unchanged part would look like the end of the file.

**Cost.** Up to 1 MiB of memory for each mount.

**Tests.** `FileSystemTest.ChangeOfFileEndRepeatsOnlyReadsOfIt`, `test_appends_over_trailer_starve_reads` and `test_read_of_unchanged_bytes_ends_beside_padded_appends`.
