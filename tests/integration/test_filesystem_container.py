"""A mount in a container, which has PID and mount namespaces of its own."""

import os
import signal
import subprocess

import pytest

from harness.cluster import Cluster
from harness.command import run_program
from harness.mount import mount_volume

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces need root")

# The shell is the container's first process, and so exits before the mount.
CONTAINER_LAUNCHER = ("unshare", "--pid", "--fork", "--kill-child", "unshare", "--mount-proc",
                      "--propagation=slave", "sh", "-c", '"$@" & wait', "sh")
KILL_COUNT = 10
EXIT_TIMEOUT_S = 10


def abort_connection(device_number: int) -> None:
    connection_id = os.major(device_number) << 20 | os.minor(device_number)
    run_program("unshare", "--mount", "sh", "-c",
                f"mount -t fusectl none /mnt && echo 1 > /mnt/{connection_id}/abort")


def test_killed_container_exits(shared_cluster: Cluster, volume: str) -> None:
    """K303: the mount's last thread frees the mount namespace, which sends the mount a request."""
    for _ in range(KILL_COUNT):
        with mount_volume(shared_cluster.config, volume, launcher=CONTAINER_LAUNCHER) as mount:
            init_pid = int(run_program("pgrep", "--parent", mount.process.pid).stdout)
            device_number = os.stat(f"/proc/{init_pid}/root{mount.path}").st_dev
            os.kill(init_pid, signal.SIGKILL)
            try:
                mount.process.wait(EXIT_TIMEOUT_S)
            except subprocess.TimeoutExpired:
                abort_connection(device_number)  # Until then, every sync(2) on the host blocks.
                raise
