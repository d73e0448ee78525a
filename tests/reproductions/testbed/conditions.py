"""Waits for the states of chunkservers that a test needs before its fault."""

import time
from typing import Collection

from harness.prometheus import get_page, get_samples
from testbed.cluster import Cluster
from testbed.timing import poll_until
from testbed.units import KIB

# A store begins its checkpoint and its idle marker after at most 0.2 s without an append.
IDLE_TIME_S = 0.5
MAX_SNAPSHOT_BYTES = 8 * KIB


def list_metrics_addresses(cluster: Cluster) -> list[str]:
    """Return those of the running chunkservers."""
    return [node.metrics_address for node in cluster.list_nodes("chunkserver")
            if node.running or node.name in cluster.child_nodes]


def wait_for_idle_disks(cluster: Cluster) -> None:
    """Wait until no running chunkserver has written for IDLE_TIME_S."""
    addresses = list_metrics_addresses(cluster)

    def get_written_bytes() -> float:
        return sum(value for address in addresses for series, value in get_samples(address).items()
                   if series.startswith("cleat_disk_written_bytes_total"))

    def are_disks_idle() -> bool:
        written_bytes = get_written_bytes()
        time.sleep(IDLE_TIME_S)
        return get_written_bytes() == written_bytes

    assert poll_until(are_disks_idle, interval_s=0), "the chunkservers keep writing"


def wait_for_empty_logs(cluster: Cluster) -> None:
    """Wait until every record is checkpointed. Logs retain the records of an absent member."""
    for address in list_metrics_addresses(cluster):
        assert poll_until(lambda: (samples := get_samples(address))["cleat_log_used_bytes"]
                          <= samples["cleat_replicas"] * MAX_SNAPSHOT_BYTES), (
            f"the chunkserver with metrics at {address} keeps records in its log")
    wait_for_idle_disks(cluster)


def is_ready(cluster: Cluster, name: str) -> bool:
    return get_page(cluster.get_node(name).metrics_address, "/readyz")[0] == 200


def wait_until_ready(cluster: Cluster, name: str) -> None:
    """Until then, the cluster's status may describe the previous process of node `name`."""
    assert poll_until(lambda: is_ready(cluster, name)), f"{name} is not ready"


def wait_until_out_of_sync(cluster: Cluster, name: str) -> None:
    """Wait until the first chunk of volume `db` serves without its member `name`."""
    assert poll_until(lambda: len(names := cluster.list_chunks()[0]["in_sync"]) == 2
                      and name not in names), f"the chunk does not serve without {name}"


def wait_for_copy_start(cluster: Cluster, name: str) -> None:
    wait_until_ready(cluster, name)
    address = cluster.get_node(name).metrics_address
    assert poll_until(lambda: get_samples(address)["cleat_copied_bytes_total"]), (
        f"{name} has copied no block")


def wait_for_replica_deletion(cluster: Cluster, names: Collection[str]) -> None:
    for name in names:
        assert poll_until(lambda: not any(cluster.get_data_directory(name).glob("*.image"))), (
            f"{name} keeps an image")
