# K1443: a promoted mount takes 30 s to stop while it confirms a move

**Found by** an independent test of the fixes (model-run). It is a regression of [K1345's fix](k1345-k1346-earlier-parent.md).

**Symptom.** A process repeated `fstat` of a moved directory whose earlier parent was busy. After `SIGTERM`, the mount exited with status 0 after 30 s, instead of 0.1 s. No data was lost.

**Cause.** The stop waits only for reloads before it reads no more requests. The child of `IsMoveBlocked` then waits for a reply, and the active request waits 30 s for that child.

**Fix.** The stop kills that child, and the call gets `ESTALE`.

**Test.** `test_stop_waits_for_child_of_move_check` fails without the fix.
