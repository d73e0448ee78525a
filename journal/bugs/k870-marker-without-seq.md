# K870: after a snapshot during the upgrade, a running writer was no witness

**Found by** an independent test of the fix of [K643](k643-marker-without-witness.md) (model-run). That fix caused it.

**How it showed.** A snapshot was created under an upgraded leader and a primary of 0.3.0. One backup was stopped, and the primary crashed and restarted. The chunk did not serve, and after a removal the status demanded a forced recovery.

**Cause.** Such a primary reports no `seq` for a marker, so the leader demands every possible record of that epoch. Nothing ended the epoch.

**Fix.** The leader hands such a chunk over to its own primary, at the rate of evacuations. The next epoch's log has the marker, so later merges pass.
The round after a forced recovery needs a report from each current epoch, and would never end, so there the handover follows the round.

**Cost.** During the upgrade, each round of markers changes the epoch of each such chunk. If the primary crashes between its report and the start of that epoch, the merge still waits for the third member. That is K1003, with the expected failure `OldPrimaryThatCrashesAfterItsMarkerDelaysNoFailover`.

**Why K1003 stays.** A primary of 0.3.0 names no position, so the two logs may or may not have lost its marker. The merge could look for the marker itself, but a seal reply has no snapshot table, and the merge may run on 0.3.0 too.
Completing the snapshot only after the next epoch has started would end the wait, but the round would then depend on an epoch change of every chunk within its 20 s. Neither was built for a window of milliseconds during an upgrade.

**Tests.** `WitnessTest.SnapshotOfAnOldPrimaryNeedsNoThirdMember`. The original test needs the program of 0.3.0, so it is not in the repository.
