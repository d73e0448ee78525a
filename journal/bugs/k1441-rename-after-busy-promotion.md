# K1441: an idle promoted mount cannot move a directory (open)

**Found by** an independent test of the fixes (model-run). Release 0.3.0 has it too.

**Symptom.** The previous writer had moved a directory, whose earlier parent was busy during the promotion. On the idle mount, each `rename` of it to another parent gave `ESTALE`.

**Cause.** By reading, the promotion's lookup [could not move it](k1345-k1346-earlier-parent.md), and is not repeated. The rename's own lookup holds the rename mutex, so it cannot either.

**Why it stays.** No fix was attempted. The mount could repeat that lookup until it succeeds.

**Test.** `test_idle_promoted_mount_refuses_rename`, an expected failure that needs the race.
