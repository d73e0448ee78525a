# K182: a moved directory never voted again under an earlier release

**Found by** an independent test of upgrades and the operator's tools (model-run).

**Symptom.** During an upgrade, a backup's directory was moved. It caught up, but the primary's later failure stopped the chunk.

**Cause.** [K2's](k2-undetected-rollback.md) fix confirms a copy at a seq that only upgraded primaries send.

**Fix.** Without it, the follower uses the probe's expected seq. That can be two polls behind, but such a primary does not distrust copies at all.

**Test.** `RejoinTest.LogIsConfirmedUnderAPrimaryOfAnEarlierRelease`.

The fix and its test went when primaries of 0.1.0 ceased to be supported.
