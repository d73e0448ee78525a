"""A floor whose second holder has been rolled back."""

import os
import time

from harness.command import run_program
from testbed.client import Volume, write_in_parallel
from testbed.cluster import start_cluster
from testbed.conditions import wait_for_idle_disks
from testbed.disks import roll_back_disk
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.store_files import corrupt_block, wait_for_checkpoint
from testbed.units import BLOCK_SIZE, GIB, KIB, MIB


def test_merge_excludes_only_holder_of_floor():
    """K251: a member crashes and is rolled back by its last write. The primary serves beside a
    partial member, with two damaged blocks, until the first member returns. Control: no
    rollback."""
    cluster = start_cluster("--controllers", "1", "--log-size", "4MiB")
    cluster.restart_as_children(options={"cache_size": "0"})
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, expected = Volume(is_writer=True, timeout_s=25), os.urandom(BLOCK_SIZE)
    primary, (partial, rolled_back) = cluster.get_primary(), cluster.get_backups()

    def write_and_corrupt(offset):
        data = write_in_parallel(volume, range(offset, offset + 8 * MIB, 256 * KIB), 256 * KIB, 1)
        wait_for_checkpoint(cluster, offset, data, [primary])
        corrupt_block(cluster, primary, offset)

    cluster.stop_node(partial)
    write_and_corrupt(GIB)
    wait_for_idle_disks(cluster)
    run_program("cp", "-a", cluster.get_data_directory(rolled_back), cluster.root / "snapshot")
    volume.write_checked(0, expected)
    cluster.kill_node(rolled_back)
    if not IS_CONTROL:
        roll_back_disk(cluster, rolled_back, cluster.root / "snapshot", is_in_place=True)
    cluster.start_child_node(partial)
    write_and_corrupt(2 * GIB)
    cluster.start_child_node(rolled_back)
    time.sleep(3)
    status = volume.write_range(3 * GIB, expected)
    log_step("rollback detected:", "rolled back" in cluster.read_log("controller-1"))
    check_outcome(status == "ok", f"expected a write with all members running; got '{status[:90]}'"
                                  f" in epoch {cluster.get_epoch()}. {cluster.get_status_text()}")
    assert volume.read_range(0, BLOCK_SIZE) == ("ok", expected)
