# K1444: a mount takes 30 s to stop at the end of its promotion

**Found by** an independent test of the fixes (model-run). Release 0.3.0 does not have it.

**Symptom.** `SIGTERM` arrived just after a mount with 1,000 outdated names had become the writer. It exited with status 0 after 30 s.

**Cause.** As in [K1443](k1443-stop-during-move-check.md), for the child that [looks up those names](k735-unfreed-files.md). The promotion's request is the active one.

**Fix.** The promotion stops waiting for that child when the mount stops.

**Test.** `test_stop_waits_for_lookups_of_promotion` fails without the fix.
