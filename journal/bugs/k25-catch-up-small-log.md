# K25: a catch-up never ended with a small log and a slow disk

**Found by** the project's manual and journal.

**How it showed.** A backup with a 4 MiB log and a 60 ms disk never got in sync at 1,000 writes/s.

**Cause.** Every record had to pass through the log, which frees 1 to 2 MiB in about six round trips: a third of that load at most. A floor did not help,
since it also moves records through the log. The primary kept them for some 30 ms, which is less than storing a floor takes.

**Fix.** A follower with a small log writes its waiting records straight to an overflow file (C7), and a checkpoint takes up to 32 MiB of those. It
keeps the records that arrive while it stores a floor, and no longer drops its next record because its own count of received ones was stale. Such records need not be stable, so a start now lowers `overflow_seq` to the end of its log.

**Rejected.** Slowing the writer would let the slowest replica set the pace (S4).

**Cost.** Up to 256 MiB of files. Damage to one costs its replica, not one record. A log of 128 MiB or more never takes this path.

**Tests.** `SmallLogTest.BackupWithSlowDiskCatchesUp`, `SpaceTest.RecordsOutsideLogSurviveRestartUntilStartVoidsThem` and `test_catch_up_never_converges`.
`StatusShowsACopyThatIsDiverging` relied on this bug, and now turns floors off.
