# K261: a read error was stored as damage

**Found by** the simulator: seed 7021 on commit `eba125e`.

**Symptom.** Reads of one drive failed for 10 ms, and its process then crashed. No byte had been damaged, but the replica stored five blocks as damaged, until their repair.

**Cause.** The repair replaced an unreadable table page at once. Without the page it cannot know which slot of a block is free, so it overwrote the slots in use with newer
blocks. The crash came before the new page. The old one was readable again, and its checksums no longer matched.

**Fix.** An update fails at an unreadable page until such errors have lasted for 3 s. A whole disk that is unreadable for that long has failed anyway.

**Failed attempt.** Waiting inside the update kept a read from failing over for those 3 s (`ReadFailsOverFromPrimaryWhoseReadsFail`).

**Rejected.** Finding the free slot by its zeros: the slots may be unreadable too, and an interrupted update leaves data in both.

**Cost.** The repair of an image's first bad table page takes 3 to 7 s. Further pages do not wait again. A `volume verify` that finds it reports a failed repair.
An independent test (model-run) showed that a backup whose log fills meanwhile gets no repair, and was retired. Since [K282](k282-partial-write-into-unreadable-block.md), its checkpoint goes on after 10 s.

**Tests.** `CorruptionTest.CrashInRepairDuringBriefReadErrorsDamagesNothing`. `UnreadableTablePageIsDamageAndCanBeRepaired` had required the immediate replacement,
and now requires a refusal and then the replacement.
