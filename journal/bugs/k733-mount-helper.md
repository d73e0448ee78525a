# K733 and K739: mounts from `fstab` and from a terminal

**Found by** independent tests of users' reports, of the external specifications, and in the role of a database administrator (model-run).

| Symptom | Cause | Fix |
| --- | --- | --- |
| A deadlock under autofs. A cancelled `mount` fenced a later writer (K669) | The helper started the mount in a new session, which autofs blocks and no signal reaches | `cleat mount --detach` leaves the caller's session only once it is ready |
| With `SPDLOG_LEVEL=warn`, `mount` did not return | The helper waited for a log line | That flag prints its own line |
| `data /data cleat` failed | `mount` replaces a source with its real path | The helper finds the one name in the working directory with that real path. `volume=` overrides it |
| `mount -a` failed beside a mounted writer | Its source is a loop device | The helper recognizes the volume by that device's label |
| `relatime`, `user` and `noexec` were refused | A short list | They are accepted, and `noexec` is applied by a remount |
| K739: the mount ended with its terminal, even under `nohup` | Every daemon stopped on `SIGHUP` | They ignore it, and the deployment guide uses the unit |

**Rejected.** Taking the last component of the path. Through a symbolic link, that could name and fence another volume.

**Left.** Without root, `noexec` only gives a warning.

**Cost.** A daemon in the foreground outlives its terminal.

**Tests.** `test_fstab.py`, `test_mount_source.py`, `test_mount_helper_environment.py`, `test_automount.py`, `test_cancelled_mount.py` and `test_mount_logout.py`.
