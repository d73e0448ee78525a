# K1225: a cancelled start of `cleat-mount@` unmounted another's mount

**Found by** an independent test of the clients (model-run), under systemd on Linux 6.1.

**Symptom.** The unit was started for a directory that had a mount, and stopped while it waited for a controller. That mount was gone.

**Cause.** The unit removes the mount that a killed process leaves. The signal had ended this one before it had mounted anything.

**Fix.** It removes the mount only if a `stat` of it shows that its connection has ended.

**Test.** `test_cancelled_unit_unmounts_other_mount` runs the unit's command, and fails without the fix. The finder's case under systemd passes.
