"""Overflow files that take the space which their replica's copy needs."""

import os
import time

from testbed.client import Queue, Volume, fill_range
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.conditions import wait_for_copy_start, wait_for_idle_disks, wait_until_ready
from testbed.disks import list_free_mib, restart_on_disk
from testbed.network import Network, remove_bandwidth_limits
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.timing import poll_until
from testbed.units import BLOCK_SIZE, KIB, MIB


def test_overflow_files_block_their_own_copy():
    """K220: a backup that has missed 300 MiB takes a floor while the other restarts. During its
    copy, the client overwrites 1 MiB 400 times. All disks have 600 MiB. Control: 40 overwrites."""
    cluster = start_cluster("--controllers", "1", "--network-threads", "0", "--log-size", "32MiB",
                            "--copy-rate", "8MiB")
    disks = {name: restart_on_disk(cluster, name, 600) for name in CHUNKSERVERS}
    network = Network(cluster)
    cluster.create_volume()
    volume = Volume(is_writer=True, timeout_s=30)
    cluster.wait_until_healthy()
    primary, (lagging, other) = cluster.get_primary(), cluster.get_backups()

    def describe_space():
        paths = cluster.get_data_directory(lagging).glob("*.overflow")
        return (f"{sum(path.stat().st_size for path in paths) // MIB} MiB of overflow files, and"
                f" {list_free_mib(disks.values())} MiB free")

    cluster.kill_node(lagging)
    fill_range(volume, 300 * MIB)
    wait_for_idle_disks(cluster)
    # Only so that the urgent copy outlasts the restart of `other`.
    network.limit_link_bandwidth(primary, lagging, 200)
    cluster.start_child_node(lagging)
    wait_for_copy_start(cluster, lagging)
    cluster.kill_node(other)
    volume.write_checked(0, bytes(BLOCK_SIZE))
    assert poll_until(lambda: "acknowledging writes above" in cluster.read_log(lagging))
    cluster.start_child_node(other)
    wait_until_ready(cluster, other)
    remove_bandwidth_limits()
    data = os.urandom(MIB)
    for _ in range(40 if IS_CONTROL else 400):
        volume.write_checked(0, data)
        time.sleep(0.02)
    log_step("the overwrites have ended")
    is_healthy = poll_until(cluster.is_healthy, 120, 1)
    outcome = f"{describe_space()}; status: {cluster.get_status_text()}"
    check_outcome(is_healthy, "expected three replicas in sync within 120 s on idle disks that the"
                  f" data fills to 56%; got {outcome}")


def test_overflow_files_stop_writes():
    """K220: a backup that has missed 300 MiB returns as the other one dies. During its copy at
    400 Mbit/s, the client overwrites existing data 40 times. Control: twice."""
    cluster = start_cluster("--controllers", "1", "--network-threads", "0", "--log-size", "32MiB")
    disks = [restart_on_disk(cluster, name, 440) for name in CHUNKSERVERS]
    network = Network(cluster)
    cluster.create_volume()
    volume = Volume(is_writer=True, timeout_s=30)
    cluster.wait_until_healthy()
    primary, (lagging, other) = cluster.get_primary(), cluster.get_backups()
    cluster.kill_node(lagging)
    fill_range(volume, 300 * MIB)
    network.limit_link_bandwidth(primary, lagging, 400)
    cluster.kill_node(other)
    cluster.start_child_node(lagging)
    queue, payloads = Queue(), [os.urandom(MIB)] * 8 + [os.urandom(64 * KIB)] * 100
    for _ in range(2 if IS_CONTROL else 40):
        for index, payload in enumerate(payloads):
            assert volume.submit_write(queue, index * MIB, payload) == "ok"
        statuses = queue.collect_completions(len(payloads), 40)
        overflow_paths = cluster.get_data_directory(lagging).glob("*.overflow")
        check_outcome(statuses == ["ok"] * len(payloads),
                      f"expected {len(payloads)} writes within 40 s; got {statuses.count('ok')},"
                      f" with {list_free_mib(disks)} MiB free and"
                      f" {len(list(overflow_paths))} files")
