# K193: a series of holes starved reads and delayed commits

**Found by** an independent test (model-run) of the fix for [K79](k79-replaced-ctime.md).

**Symptom.** Beside a punch each millisecond, a mount completed 1 read in 15 s. Beside punches in a file of 130,800 extents, the median commit took 389 ms.

**Cause.** Each punch counted as a truncation, which repeats every read in progress, and journaled all later extents. Both were foreseen, and wrongly judged rare.

**Fix.** Only the first hole of a series is unmapped at once. The others are discarded, and unmapped in one transaction after a pause, after 30 s, when space
is needed, or at the unmount. The times grow with the number of extents.

**Cost.** `statfs` and `SEEK_HOLE` show those holes later, and a killed mount leaves them allocated.

**Tests.** `test_mount_holes.py` and `FileSystemTest.SeriesOfHolesIsFreedTogetherExceptWhereWritten`.
