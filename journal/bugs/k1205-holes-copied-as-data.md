# K1205: A brief read error made a copy send holes as data

**Found by** the simulator's audit of freed space, in seed 4785 with `--faults clones`.

**Symptom.** An image had 32 allocated blocks of zeros at the start of each of two table spans. Its contents were right.

**Cause.** `Image::FindRun` reports the span of an unreadable table page as data, so that the read of the blocks reports the damage. If the page was readable by then, that read returned zeros for the holes, and the receiver stored them.

**Fix.** Such a run is marked. Unless the read finds all of it damaged, the export fails with a transient error, and the receiver repeats the step. A page that stays unreadable takes the same path as before (V3).
A digest ignores blocks of zeros, and a merge already refused such runs.

**Cost.** One repeated step for each such error.

**Test.** `CopyRulesTest.BriefReadErrorOfTheSourceCopiesNoHoleAsData`, which was the expected failure.
