"""The reserve of a full btrfs disk."""

import os
import re
import time

import pytest

from harness.command import run_program
from testbed.client import Volume
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.disks import fill_disk, list_free_mib, restart_on_disk
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.timing import poll_until
from testbed.units import CHUNK_SIZE, MIB

SMALL_NODE = CHUNKSERVERS[2]


def count_reserve_parts(cluster):
    """Each part of the reserve is an unnamed file in the data directory."""
    links = run_program("ls", "-l", f"/proc/{cluster.get_pid(SMALL_NODE)}/fd", check=False).stdout
    return len(re.findall(r"/data/#\d+ \(deleted\)", links))


def fill_small_disk(is_first_lap=False, is_copied=False):
    """With `is_first_lap`, the disk is full before its log has been overwritten once. Unless it
    `is_copied`, that log is created on the disk."""
    cluster = start_cluster("--controllers", "1", "--network-threads", "0",
                            "--log-size", "256MiB" if is_first_lap else "64MiB")
    disk = restart_on_disk(cluster, SMALL_NODE, 700 if is_first_lap else 320,
                           "ext4" if IS_CONTROL else "btrfs")
    if is_first_lap and not is_copied:
        cluster.stop_node(SMALL_NODE)
        for path in (disk / "data").iterdir():
            path.unlink()
        run_program("sync", "-f", disk)
        cluster.allow_new_disk(SMALL_NODE)
        cluster.start_node(SMALL_NODE)
        cluster.wait_until_healthy()
    cluster.create_volume(size="40GiB")
    cluster.wait_until_healthy()
    if is_first_lap:
        run_program("fallocate", "-l", f"{list_free_mib([disk])[0] - 60}M", disk / "filler")
    assert IS_CONTROL or poll_until(lambda: count_reserve_parts(cluster) == 16)
    volume, data = Volume(is_writer=True), os.urandom(MIB)
    for number in range(400):
        volume.write_checked(number % 4 * CHUNK_SIZE + number * MIB, data)
        time.sleep(0.01)
    if is_copied and not IS_CONTROL:
        poll_until(lambda: count_reserve_parts(cluster) == 0)
    else:
        time.sleep(30)  # The node's own retries must not use up the reserve.
    if is_copied:
        # If the last batch has fit in the log, the remaining blocks may suffice for a failover.
        fill_disk(disk / "filler")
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
    check_outcome(was_freed, f"expected free space within 45 s of the {variant}; got {outcome}")


@pytest.mark.parametrize("variant", ["first-lap", "later-lap", "copied-log"])
def test_full_btrfs_backup_blocks_failover(variant):
    """K221: the same disks and writes. The primary is then killed. Control: ext4."""
    cluster, _, volume = fill_small_disk(variant != "later-lap", variant == "copied-log")
    chunk = next(chunk for chunk in cluster.list_chunks() if chunk["primary"] != SMALL_NODE)
    cluster.kill_node(chunk["primary"])
    status = volume.read_range(chunk["index"] * CHUNK_SIZE, MIB)[0]
    check_outcome(status == "ok", f"expected a read within 20 s; got '{status[:7]}'")
