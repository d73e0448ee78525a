"""Starts, stops and moves of a chunkserver, for bench/tail.py. Each returns when it is complete."""

import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from .cleat_cluster import CleatCluster
from .cleat_faults import pause_node, restart_node

Change = Callable[[CleatCluster, str], object]


@contextmanager
def run_change(change: Change, cluster: CleatCluster, name: str) -> Iterator[None]:
    """Runs `change` beside the measurement, and prints its duration and the node's size."""
    nodes = cluster.query_json("node", "list")["nodes"]
    size_mib = next(int(node["allocated_bytes"]) for node in nodes if node["name"] == name) >> 20

    def measure_change() -> float:
        start_time = time.monotonic()
        change(cluster, name)
        return time.monotonic() - start_time

    with ThreadPoolExecutor() as executor:
        duration_s = executor.submit(measure_change)
        yield
        print(f"  {change.__name__} took {duration_s.result():.2f} s; {name} had {size_mib} MiB")


def kill_process(cluster: CleatCluster, name: str) -> None:
    cluster.stop_node(name, signal.SIGKILL)


def terminate_process(cluster: CleatCluster, name: str) -> None:
    cluster.stop_node(name, signal.SIGTERM)


def pause_process(cluster: CleatCluster, name: str) -> None:
    with pause_node(cluster, name):
        time.sleep(1)


def rejoin_node(cluster: CleatCluster, name: str) -> None:
    cluster.start_node(name)
    cluster.wait_until_healthy()


def rebuild_replicas(cluster: CleatCluster, name: str) -> None:
    cluster.query_json("node", "drain", name, "--no-wait")  # It ends the `rebuild_delay`.
    cluster.wait_until_healthy()


def drain_node(cluster: CleatCluster, name: str) -> None:
    cluster.query_json("node", "drain", name)


def add_node(cluster: CleatCluster, name: str) -> None:
    """The balancer continues afterwards."""
    cluster.add_node()


def restart_all_nodes(cluster: CleatCluster, name: str) -> None:
    for node_name in cluster.list_chunkservers():
        restart_node(cluster, node_name)
