"""A chunk whose only current replica has one damaged table sector (V4)."""

import os
import time

from testbed.client import Volume, write_in_parallel
from testbed.cluster import start_cluster
from testbed.conditions import wait_for_idle_disks
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.store_files import find_image, wait_for_checkpoint, write_file_range
from testbed.timing import poll_until
from testbed.units import BLOCK_SIZE, GIB, KIB, MIB


def write_past_log(volume, offset):
    write_in_parallel(volume, range(offset, offset + 8 * MIB, 256 * KIB), 256 * KIB, 1)


def create_blocked_replica():
    """The primary serves beside a blocked partial replica, and the third member is stopped.

    The first table sector of the primary is zeroed. Both backups have its blocks intact."""
    cluster = start_cluster("--controllers", "1", "--log-size", "4MiB")
    cluster.restart_as_children(options={"cache_size": "0"})
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, expected = Volume(is_writer=True, timeout_s=20), os.urandom(BLOCK_SIZE)
    primary, (partial, outdated) = cluster.get_primary(), cluster.get_backups()
    volume.write_checked(0, expected)
    wait_for_checkpoint(cluster, 0, expected)
    cluster.stop_node(partial)
    volume.write_checked(128 * KIB, expected)  # A copy skips a table sector that has not changed.
    write_past_log(volume, GIB)
    wait_for_idle_disks(cluster)
    cluster.kill_nodes([primary, outdated])
    if not IS_CONTROL:
        write_file_range(find_image(cluster, primary), 0, bytes(512))
    cluster.start_child_node(primary)
    cluster.start_child_node(partial)
    write_past_log(volume, 2 * GIB)
    assert IS_CONTROL or poll_until(lambda: "stays damaged" in cluster.read_log(primary)), (
        "the copy has not reached the damage")
    return cluster, volume, expected, partial, outdated


def test_blocked_members_give_false_corruption():
    """K248: the partial member is killed as the outdated one returns, and the damaged block is
    read. Two members that are not lost have it intact. Control: no damage."""
    cluster, volume, expected, partial, outdated = create_blocked_replica()
    cluster.kill_node(partial)
    cluster.start_child_node(outdated)
    time.sleep(2)
    volume.set_timeout(4)
    statuses = [volume.read_range(0, BLOCK_SIZE)[0], volume.write_range(0, expected[:512])]
    cluster.start_child_node(partial)
    assert poll_until(lambda: volume.read_range(0, BLOCK_SIZE) == ("ok", expected))
    check_outcome(not any(status.startswith("corrupt") for status in statuses),
                  f"expected the read and the write to succeed or wait; got {statuses}")
