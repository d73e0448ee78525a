# K267: One damaged block delayed a floor until the end of the copy

**Found by** an independent test of recorded histories (model-run).

**Symptom.** The primary was killed as a member that had missed 768 MiB returned. The third had one damaged block, and a write of another block waited for 33 to 35 s.

**Cause.** A primary with known damage offered a floor only once the receiver had copied everything else (V4), because a floor releases records that may be good copies.

**Fix.** While the third member is only absent and the receiver is copying, the primary sends a conditional offer with its damaged ranges. The receiver takes it unless one of its records overlaps them.
Only unknown damage can then have a good copy among the released records, as with any floor, and the absent member holds those records too. Earlier releases ignore the offer.

**Limit.** If a record overlaps the damage, or the third member has lost its disk, the write still waits for the copy. The records may then be the last good copies. Both stay open, with the expected failures `DamageBesideLongCopyTest.DISABLED_OverlappingRecordDelaysNoWrite` and `.DISABLED_LostDiskDelaysNoWrite`. An attempt at the first on real processes did not show it: the block was repaired at once.

**Rejected.** Reporting the first refusal at once. It would release the good copies of later blocks, and would not help if the damage is late in the copy or outside it.

**Tests.** `DamageBesideLongCopyTest`.
