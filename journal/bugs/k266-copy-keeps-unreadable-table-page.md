# K266: a copy could not replace an unreadable table page

**Found by** an independent test of disk faults (model-run).

**Symptom.** A lagging member with one bad sector in its block table was the only backup. After 10 s it was reported lost, and the chunk stopped.

**Cause.** Only an update of a page's whole 2 MiB can replace it. A copy requested just the changed blocks, and a replica that is copying gets no repair.

**Fix.** After a refused write, the copy first requests the whole span of each page there that is known to be damaged.

A later test (model-run) found the same with the witness page, which every 32nd update rewrites. An update now skips it if it is unreadable, and leaves it to the repair.

**Cost.** None.

**Tests.** `DamageTest.CopyReplacesUnreadableTablePageOfTheOnlyBackup` and `CorruptionTest.UnreadableWitnessPageStopsNoUpdateOfOtherPages`.
