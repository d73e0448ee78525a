# K981: one volume could evict the refused payloads of all others

**Found by** reading the code (model-run), after a lead that writes with an outdated snapshot ID count towards no limit.

**Cause.** Such a write is never applied, so like one beyond the limit it costs no disk time. But its payload is [kept for the repetition](k753-snapshots-starve-large-writes.md), and the oldest
was evicted. A modified client could so bring K753 back for the other volumes of a disk.

**Fix.** The volume with the most bytes loses its oldest payload. Charging these writes would itself bring K753 back.

**Cost.** An eviction scans the kept payloads.

**Test.** `RefusedPayloadsTest.FloodOfOneVolumeEvictsOnlyItsOwnPayloads`. It was not shown on real processes.
