"""The reserve of a full btrfs disk."""

import os
import time

import pytest

from testbed.client import Volume
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.disks import list_free_mib, restart_on_disk
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.timing import poll_until
from testbed.units import CHUNK_SIZE, MIB

SMALL_NODE = CHUNKSERVERS[2]


def fill_small_disk():
    cluster = start_cluster("--controllers", "1", "--network-threads", "0", "--log-size", "64MiB")
    disk = restart_on_disk(cluster, SMALL_NODE, 320, "ext4" if IS_CONTROL else "btrfs")
    cluster.create_volume(size="40GiB")
    cluster.wait_until_healthy()
    volume, data = Volume(is_writer=True), os.urandom(MIB)
    for number in range(400):
        volume.write_checked(number % 4 * CHUNK_SIZE + number * MIB, data)
        time.sleep(0.01)
    time.sleep(30)
    return cluster, disk, volume


@pytest.mark.parametrize("variant", ["discard", "delete"])
def test_full_btrfs_backup_exhausts_its_reserve(variant):
    """K221: one of three disks is a btrfs of 320 MiB. A client writes 400 MiB, and 30 s later
    discards or deletes the volume. No fault. Control: ext4."""
    cluster, disk, volume = fill_small_disk()
    if variant == "discard":
        assert volume.discard_range(0, 4 * CHUNK_SIZE) == "ok"
    else:
        volume.close_volume()
        cluster.run("volume", "delete", "db", "--force")

    def is_freed():
        return list_free_mib([disk])[0] > 100

    was_freed = poll_until(is_freed, 45, 1)
    outcome = f"{list_free_mib([disk])} MiB free; status: {cluster.get_status_text()}"
    if not was_freed:
        cluster.kill_node(SMALL_NODE)
        cluster.start_child_node(SMALL_NODE)
        poll_until(is_freed, 30, 1)
        outcome += (f"; 30 s after a restart, {list_free_mib([disk])} MiB free, and the log ends with"
                    f" {cluster.get_log_tail(SMALL_NODE, 2)}")
    check_outcome(was_freed, f"expected free space within 45 s of the {variant}; got {outcome}")


def test_full_btrfs_backup_blocks_failover():
    """K221: the same disks and writes. The primary is then killed. Control: ext4."""
    cluster, _, volume = fill_small_disk()
    chunk = next(chunk for chunk in cluster.list_chunks() if chunk["primary"] != SMALL_NODE)
    cluster.kill_node(chunk["primary"])
    status = volume.read_range(chunk["index"] * CHUNK_SIZE, MIB)[0]
    check_outcome(status == "ok", f"expected a read within 20 s; got '{status[:7]}'")
