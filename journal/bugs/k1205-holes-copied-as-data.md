# K1205: A brief read error makes a copy send holes as data (open)

**Found by** the simulator's audit of freed space, in seed 4785 with `--faults clones`.

**Symptom.** An image had 32 allocated blocks of zeros at the start of each of two table spans. Its contents were right.

**Cause.** `Image::FindRun` reports the span of an unreadable table page as data, so that the read of the blocks reports the damage. If the page is readable by then, that read returns zeros for the holes, and the receiver stores them.
Each failed read costs one run of at most 256 KiB, and a page spans 2 MiB. The space stays allocated until the range is discarded.

**Why it is open.** The export would have to scan such a run again after its read, beside the rules for damage (V3), on which the copy of an unreadable page depends. It was not attempted.

**Test.** The expected failure `CopyRulesTest.BriefReadErrorOfTheSourceCopiesNoHoleAsData`.
