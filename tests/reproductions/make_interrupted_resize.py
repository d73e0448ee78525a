#!/usr/bin/python3
"""Writes fixtures/*-resize.tar.xz, with release 0.1.0 (commit 9f2d265). Never regenerate them.

Usage: CLEAT_BUILD_DIRECTORY=BUILD_OF_RELEASE PYTHONPATH=tests/integration SCRIPT [--completed]
"""

import shutil
import signal
import sys
import time

from harness.command import CLEAT
from harness.stored_cluster import save_archive
from testbed.client import write_and_close
from testbed.cluster import CHUNKSERVERS, Cluster, start_cluster
from testbed.fixtures import get_fixture_path
from testbed.processes import signal_processes
from testbed.timing import poll_until

DISK_LATENCY_S = 0.2


def interrupt_resize(cluster: Cluster) -> None:
    """Kill the chunkservers when some of their shards have stored a resize, and others have not."""
    cluster.create_volume()
    cluster.wait_until_healthy()
    write_and_close({0: "before-resize"})
    time.sleep(3)
    pids = [cluster.get_pid(name) for name in CHUNKSERVERS]
    times_ns = {path: path.stat().st_mtime_ns for path in cluster.directory.glob("*/data/*.log")}
    # The creation occupies one shard of each node, which so stores its part of the resize last.
    cluster.spawn_process(CLEAT, "volume", "create", "other", "--size", "10GiB")
    time.sleep(DISK_LATENCY_S / 3)
    cluster.spawn_process(CLEAT, "volume", "resize", "db", "--size", "50GiB")
    assert poll_until(lambda: all(path.stat().st_mtime_ns != time_ns
                                  for path, time_ns in times_ns.items()), interval_s=0.001)
    time.sleep(0.01)
    signal_processes(pids, signal.SIGKILL)
    time.sleep(2)


def main() -> None:
    is_completed = "--completed" in sys.argv
    cluster = start_cluster("--plaintext", "--controllers", 1, "--shards", 4, "--log-size", "4MiB",
                            "--disk-latency", f"{DISK_LATENCY_S * 1000:.0f}ms")
    try:
        interrupt_resize(cluster)
        if is_completed:
            cluster.start()
            cluster.wait_until_healthy()
            cluster.kill_nodes(CHUNKSERVERS)
        contents = cluster.root / "contents"
        contents.mkdir()
        name = "completed-resize" if is_completed else "interrupted-resize"
        save_archive(cluster, contents, get_fixture_path(name))
    finally:
        cluster.stop()
        shutil.rmtree(cluster.root)


if __name__ == "__main__":
    main()
