"""The reservation of ports by `cleat dev up`."""

import re
import shutil
from pathlib import Path

from harness.command import CLEAT
from testbed.cluster import Cluster, start_cluster
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.timing import poll_until

# In the test's network namespace, this leaves 36 ports for two clusters of 18 ports each.
EPHEMERAL_PORT_RANGE = "10036 65535"
FLAGS = ("--log-size", "16MiB", "--polling=false")


def read_ports(directory):
    text = (directory / "cluster.toml").read_text()
    return set(map(int, re.findall(r"(?m)^(?:peer_|metrics_)?port = (\d+)", text)))


def test_moved_cluster_keeps_ports_that_another_has_reserved():
    """K770: a stopped cluster is moved. It restarts just after a new cluster has selected its
    ports. Control: it is not moved."""
    Path("/proc/sys/net/ipv4/ip_local_port_range").write_text(EPHEMERAL_PORT_RANGE)
    first, second = start_cluster("--log-size", "16MiB"), Cluster()
    first.stop()
    directory = first.directory
    if not IS_CONTROL:
        directory = Path(shutil.move(directory, first.root / "moved"))
    creation = second.spawn_process(CLEAT, "dev", "up", "--dir", second.directory, *FLAGS)
    assert poll_until((second.directory / "cluster.toml").exists, interval_s=0.001)
    log_step("ports of both clusters:", read_ports(directory) & read_ports(second.directory))
    restart = first.spawn_process(CLEAT, "dev", "up", "--dir", directory)
    exit_statuses = [process.wait(150) for process in (creation, restart)]
    output = creation.read_log() + restart.read_log()
    errors = re.findall(r"(?i).{0,60}address already in use", output)
    check_outcome(exit_statuses == [0, 0],
                  f"expected the exit statuses [0, 0], got {exit_statuses} and {errors}")
