# K1221: a reboot removed the mount under a running database (partly fixed)

**Found by** an independent test of the clients (model-run), under systemd on Linux 6.1.

**Symptom.** With `cleat-mount@`, each reboot gave PostgreSQL a `PANIC` and a crash recovery. No committed row was lost.

**Cause.** systemd stops services without an order at once, and the mount detaches on `SIGTERM` although files are open. The manual named no order.

**Fix.** During a shutdown, the unit repeats `umount` until that succeeds. `cleat-files@` waits until its socket has no connection. `systemctl stop` still acts at once. The deployment guide has the drop-in that orders a database, which the boot needs too.

| Rejected, not built | Why |
| --- | --- |
| `Before=` some target | No target lies between the network and ordinary services |
| The same wait in `cleat-nbd@` | The kernel's client, and one on another host, may never disconnect, so each shutdown would take the whole timeout |

**Cost.** A process that keeps the mount busy delays a shutdown by up to 5 minutes.

**Regressions.** An independent test (model-run) found two in the first version. No release had them.

| ID | Symptom | Fix |
| --- | --- | --- |
| K1300 | The guide's drop-in had `Requires=`, so the restart of a fenced database started the mount again, which fenced its successor | `Requisite=`, with which the finder's case passes |
| K1301 | During an outage, an unused mount delayed a shutdown by 5 minutes, because `umount` first looked at the directory | `--no-canonicalize`. The test is `test_unused_mount_delays_shutdown_during_outage` |

**Left.** The waits miss a container's bind mount, which does not make `umount` fail, and a process in another network namespace, whose connection `/proc/net/unix` does not list (K1303).
`cleat-nbd@` and a file daemon with `--socket` need the drop-in. A mount that `mount -t cleat` has started from a shell ends with that shell's control group. No test shows those, because the suite has no guest with systemd.

**Tests.** `test_shutdown_stops_unit_before_its_user` runs the units' commands, and fails without the fix. The finder's reboot with PostgreSQL passes too, as did one with a process that was attached to the file daemon.

**A later test.** In that independent test of the fixes (model-run), the cases of K1300 and K1301 pass with their fixes.
