"""The commands with which systemd stops the package's units. `systemctl` is a mock."""

import os
import re
import shlex
import subprocess

import pytest

from harness.command import BUILD_DIRECTORY, CLEAT, REPOSITORY, run_program
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.mount_commands import list_mount_entries
from testbed.mounts import create_file_system, start_mount
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import pause_processes, start_python
from testbed.timing import poll_until

ATTACH_SOURCE = """
import signal, sys
from ctypes import *
assert CDLL(sys.argv[1]).cleat_attach_filesystem(sys.argv[2].encode(), 0, byref(c_void_p())) == 0
print("ready")
signal.pause()
"""
OPEN_SOURCE = "import signal, sys; file = open(sys.argv[1], 'w'); print('ready'); signal.pause()"


def start_unit_command(cluster, unit_name, key, system_state="running", **variables):
    """Start the command `key` of the instance `db`, or `true` if the unit has none."""
    text = (REPOSITORY / f"deploy/systemd/{unit_name}@.service").read_text().replace("\\\n", " ")
    [command] = re.findall(rf"^{key}=-(.*)", text, re.MULTILINE) or ["true"]
    mock = cluster.root / "mocks" / "systemctl"
    mock.parent.mkdir(exist_ok=True)
    mock.write_text(f"#!/bin/sh\necho {system_state}\n")
    mock.chmod(0o755)
    return subprocess.Popen(shlex.split(command.replace("$$", "$").replace("%i", "db")), env={
        "PATH": f"{mock.parent}:{os.environ['PATH']}",
        **{name: str(value) for name, value in variables.items()}})


@pytest.mark.parametrize("unit_name", ["cleat-mount", "cleat-files"])
def test_shutdown_stops_unit_before_its_user(unit_name):
    """K1221: a shutdown stops the unit while a process uses it. systemd sends SIGTERM once ExecStop
    has ended. Control: the process has ended before."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    if unit_name == "cleat-mount":
        path, daemon = start_mount(cluster, "writer")
        user = start_python(OPEN_SOURCE, path / "table")
    else:
        run_program("mount", "-t", "tmpfs", "none", "/run")
        os.mkdir("/run/cleat")
        path, daemon = "", cluster.spawn_process(CLEAT, "files", "db", "--read-only")
        daemon.wait_until_ready(lambda: "serving the files" in daemon.read_log())
        user = start_python(ATTACH_SOURCE, BUILD_DIRECTORY / "lib/libcleat.so",
                            "/run/cleat/db.sock")
    assert user.stdout.readline() == "ready\n"
    variables = {"MAINPID": daemon.pid, "DIRECTORY": path}
    assert start_unit_command(cluster, unit_name, "ExecStop", **variables).wait() == 0
    if IS_CONTROL:
        user.kill()
        user.wait()
    stop = start_unit_command(cluster, unit_name, "ExecStop", "stopping", **variables)
    poll_until(lambda: stop.poll() is not None, 3)
    check_outcome(stop.poll() is None or user.poll() is not None,
                  "expected ExecStop to wait for the process; it has ended")
    user.kill()
    assert stop.wait() == 0


def test_unused_mount_delays_shutdown_during_outage():
    """K1301: a shutdown stops a reader's unit while the chunkservers are paused.
    Control: they run."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    path, mount = start_mount(cluster, "reader", "--read-only")
    pause_processes([] if IS_CONTROL else [cluster.get_pid(name) for name in CHUNKSERVERS])
    stop = start_unit_command(cluster, "cleat-mount", "ExecStop", "stopping", MAINPID=mount.pid,
                              DIRECTORY=path)
    check_outcome(poll_until(lambda: stop.poll() is not None, 30),
                  "expected ExecStop to end within 30 s")
    assert not list_mount_entries(path)


def test_cancelled_unit_unmounts_other_mount():
    """K1225: the unit's process is killed before it has mounted, and the directory has another's
    mount. Control: the process has exited by itself."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    path, mount = start_mount(cluster, "writer")

    def run_cleanup(exit_code):
        start_unit_command(cluster, "cleat-mount", "ExecStopPost", DIRECTORY=path,
                           EXIT_CODE=exit_code).wait()

    run_cleanup("exited" if IS_CONTROL else "killed")
    check_outcome(list_mount_entries(path), "expected the running mount to remain; it is gone")
    mount.kill()
    mount.wait()
    run_cleanup("killed")
    assert not list_mount_entries(path)
