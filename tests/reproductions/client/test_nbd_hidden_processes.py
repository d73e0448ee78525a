"""An NBD server to which /proc hides the processes of other users."""

import subprocess

from harness.command import CLEAT, run_program
from testbed.cluster import start_cluster
from testbed.outcome import IS_CONTROL, check_outcome

LAUNCH_SCRIPT = ('mount -t proc -o "hidepid=$0" proc /proc && '
                 'exec setpriv --reuid 65534 --regid 65534 --clear-groups "$@"')


def test_forked_jobs_are_refused_with_hidden_processes():
    """K1035: the server runs as another user with `hidepid=invisible`, as under systemd's
    `ProtectProc=invisible`. Three jobs of fio write one range over its Unix socket. Control:
    `hidepid=off`."""
    cluster = start_cluster("--plaintext", "--controllers", "1")
    cluster.create_volume()
    directory = cluster.root / "nbd"
    directory.mkdir()
    directory.chmod(0o777)
    (directory / "client.toml").write_text(cluster.config.read_text())
    run_program("cp", CLEAT, directory)
    server = cluster.spawn_process(
        "unshare", "--mount", "sh", "-c", LAUNCH_SCRIPT, "off" if IS_CONTROL else "invisible",
        directory / "cleat", "--config", directory / "client.toml", "nbd", "db",
        "--socket", directory / "socket")
    server.wait_until_ready(lambda: "serving volume" in server.read_log())
    result = subprocess.run(
        ["fio", "--name=shared", "--ioengine=nbd", f"--uri=nbd+unix:///?socket={directory}/socket",
         "--rw=randwrite", "--bs=4k", "--size=64k", "--time_based", "--runtime=2", "--numjobs=3"],
        capture_output=True, text=True, timeout=60)
    check_outcome(result.returncode == 0,
                  f"expected fio to exit with 0; got {result.returncode}: {result.stderr[:200]}")
