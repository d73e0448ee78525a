"""Chunkservers whose connections move to network threads."""

from collections.abc import Callable
from pathlib import Path

import pytest

from harness.cluster import Cluster

MIXED_WORKLOAD = """
[[stream]]
name = "page"
operation = "write"
size = "16KiB"
arrival = "closed-loop"
depth = 32

[[stream]]
name = "bulk"
operation = "write"
size = "512KiB"
arrival = "closed-loop"
depth = 2

[[stream]]
name = "read"
operation = "read"
size = "16KiB"
arrival = "closed-loop"
depth = 8
"""


def count_network_thread_switches(pid: int) -> int:
    """Count the context switches of the network threads of process `pid`."""
    return sum(int((task / "schedstat").read_text().split()[2])
               for task in Path(f"/proc/{pid}/task").iterdir()
               if "-net-" in (task / "comm").read_text())


@pytest.mark.sanitizers
@pytest.mark.parametrize("disk_flags", [(), ("--disk-latency", "50us")], ids=["uring", "emulated"])
def test_network_threads_serve_a_verified_load(
        start_cluster: Callable[..., Cluster], directory: Path,
        disk_flags: tuple[str, ...]) -> None:
    cluster = start_cluster("--controllers", "1", "--log-size", "128MiB", "--network-threads", "2",
                            *disk_flags)
    pids = [node.pid for node in cluster.list_nodes("chunkserver")]
    initial_counts = [count_network_thread_switches(pid) for pid in pids]
    workload = directory / "workload.toml"
    workload.write_text(MIXED_WORKLOAD)
    report = cluster.get_report("bench", cluster.create_volume("mixed", "30GiB"), "--workload",
                                workload, "--duration", "2s", "--warmup", "0",
                                "--working-set", "48MiB")
    assert report["ok"] and report["read_back_bytes"] > 0
    for pid, initial_count in zip(pids, initial_counts):
        assert count_network_thread_switches(pid) > initial_count
