# K180: a second restore of one backup undid a resize

**Found by** an independent test of recorded histories (model-run).

**Symptom.** After a restore, all disks were replaced and a volume grew from 12 to 15 GiB. A second restore gave it 12 GiB.

**Cause.** [K58's](k58-deleted-volume-revived.md) guard against the disks of a rehearsal also matches the cluster's own new disks, and ignored their sizes.

**Fix.** Every summary's sizes count. A rehearsal's disk can now make a volume larger, which loses nothing.

**Test.** `SummaryRestoreTest.SizeOnDisksFromAfterTheFirstRestoreOutlastsASecond`.
