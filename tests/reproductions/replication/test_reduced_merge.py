"""Merges that leave out a damaged replica after another member has restarted."""

import os
import signal
import time

from harness.command import run_program
from testbed.client import Queue, Volume, describe_page, make_page, write_pages
from testbed.cluster import CHUNKSERVERS, get_group_id, start_cluster
from testbed.conditions import wait_for_empty_logs
from testbed.disks import roll_back_disk
from testbed.network import filter_packets, match_ports
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.store_files import corrupt_block, wait_for_checkpoint
from testbed.timing import poll_until
from testbed.units import GIB, MIB, PAGE_SIZE


def test_merge_drops_checkpoint_of_later_epoch():
    """K250: the primary dies with 60 writes that only it has. Its successor acknowledges and
    checkpoints a write, and finds an unrelated damaged block. All nodes then crash, and the third
    member is rolled back in place by under a second. Control: the successor has no unrepaired
    damage."""
    cluster = start_cluster("--controllers", "1", "--log-size", "8MiB")
    cluster.restart_as_children([*CHUNKSERVERS, "controller-1"])
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, queue = Volume(is_writer=True), Queue()
    write_pages(volume, {0: "old", 4 * MIB: "first", 8 * MIB: "second"})
    wait_for_checkpoint(cluster, 8 * MIB, make_page("second"))
    first_primary, backups = cluster.get_primary(), cluster.get_backups()
    wait_for_empty_logs(cluster)
    for name in backups:
        run_program("cp", "-a", cluster.get_data_directory(name), cluster.root / name)
    with filter_packets("appends", f"meta skgid {get_group_id(first_primary)}"
                                   f" {match_ports(cluster, 'chunkserver')}"):
        for index in range(60):
            volume.submit_write(queue, GIB + index * PAGE_SIZE, b"unacknowledged".ljust(4096))
        time.sleep(0.1)
        volume.close_volume()
        cluster.kill_node(first_primary)
        volume = Volume(is_writer=True)
        successor = cluster.get_primary()
        os.kill(cluster.get_pid("controller-1"), signal.SIGSTOP)
    (rolled_back,) = set(backups) - {successor}
    write_pages(volume, {0: "new"})
    time.sleep(0.1)
    corrupt_block(cluster, successor, 4 * MIB)  # The repair of this block causes a checkpoint.
    assert volume.read_range(4 * MIB, PAGE_SIZE)[0] == "ok"
    wait_for_checkpoint(cluster, 0, make_page("new"), [successor])
    cluster.kill_node(rolled_back)
    if not IS_CONTROL:
        corrupt_block(cluster, successor, 8 * MIB)
    volume.set_timeout(0.2)
    volume.read_range(8 * MIB, PAGE_SIZE)
    cluster.kill_nodes([successor, "controller-1"])
    roll_back_disk(cluster, rolled_back, cluster.root / rolled_back, is_in_place=True)
    for name in (*CHUNKSERVERS, "controller-1"):
        cluster.start_child_node(name)
    poll_until(cluster.is_healthy, 30)
    log_step("rollback detected:", "rolled back" in cluster.read_log("controller-1"))
    status, data = Volume().read_range(0, PAGE_SIZE)
    check_outcome(data == make_page("new"),
                  f"expected the acknowledged page 'new'; got {describe_page(data)} ({status}),"
                  f" healthy={cluster.is_healthy()}, `volume verify` gives {cluster.try_verify()}")
