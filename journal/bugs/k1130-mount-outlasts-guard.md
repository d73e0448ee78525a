# K1130: a mount kept running after its guard was stopped

**Found by** a review of the known issues (model-run). K13's row named the case.

**Symptom.** `cleat-guard stop` succeeded beside mounts, and so did a restart of the service, which stops it first. Those mounts then had all wrong answers of [an unguarded mount](k13-guard-by-default.md), and logged nothing.

**Cause.** A mount asked for the guard only when it started.

**Fix.** `cleat-guard stop` fails while any process has a mount in its `mountinfo`. The hooks then stay, also if systemd marks the service as failed, and its next start replaces them without an interval.
A mount without `allow_unguarded_mounts` also asks for the guard every second, and otherwise syncs and exits with an error. That covers `--force`, removed pins, and a mount that the search misses because it is detached or just starting.

| Rejected, not built | Why |
| --- | --- |
| The mount's check alone | The wrong answers need no mount: they last while a file is open, also after the mount has exited |
| A mount holds the hooks' descriptors | That needs root, and ends with its process |
| Mounts register in a map of the guard | A replacement of the hooks would have to carry the map over |

**Cost.** One `ioctl` a second. `stop` cannot tell which mounts need the guard, so it also fails beside an unguarded one. Removing the package beside a mount leaves the hooks until a reboot.

**Test.** `test_mount_does_not_outlast_guard`, on Linux 6.1 and 6.12. On 6.1, it fails without the check in `stop`, and also without the mount's own.
The other tests of the guard stop it beside unguarded mounts, and now pass `--force`.
