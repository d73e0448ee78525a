"""The exit of a killed process that has unsynced writes on a mount."""

import os
import signal
import time

from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.mounts import create_file_system, start_mount
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import pause_processes, resume_processes, run_in_child
from testbed.timing import poll_until

EXIT_TIMEOUT_S = 5


def test_killed_process_exits_during_outage():
    """K883: a process is killed after a write that has returned just after all chunkservers were
    paused. The write returns only within the mount's lease. Control: they are not paused."""
    def write_during_outage():
        descriptor = os.open(path / "log", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"first")
        os.fsync(descriptor)
        pause_processes(pids)
        os.write(descriptor, b"second")
        marker.touch()
        time.sleep(1000)

    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    path, _ = start_mount(cluster, "writer", "--ignore-syncfs")
    pids = [] if IS_CONTROL else [cluster.get_pid(name) for name in CHUNKSERVERS]
    marker = cluster.root / "written"
    pid = run_in_child(write_during_outage)
    poll_until(marker.exists, EXIT_TIMEOUT_S)
    os.kill(pid, signal.SIGKILL)
    has_exited = poll_until(lambda: os.waitpid(pid, os.WNOHANG)[0] == pid, EXIT_TIMEOUT_S)
    resume_processes(pids)
    check_outcome(has_exited, f"expected the process to exit within {EXIT_TIMEOUT_S} s")
