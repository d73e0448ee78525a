"""Requests beside damaged blocks whose repair waits for a full or slow member."""

import os
import shutil
import time

import pytest

from harness.command import run_program
from testbed.client import Volume, fill_range, write_in_parallel
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.disks import restart_on_disk
from testbed.network import Network
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.store_files import corrupt_block, wait_for_checkpoint
from testbed.timing import measure_call
from testbed.units import BLOCK_SIZE, GIB, MIB, PAGE_SIZE


@pytest.mark.parametrize("variant", ["primary", "each"])
def test_full_disks_block_read_of_damaged_block(variant):
    """K235: all disks are full. The primary, or each member, has one damaged block that the other
    two have intact. Control: 1 MiB is free."""
    cluster = start_cluster("--controllers", "1", "--network-threads", "0", "--log-size", "16MiB")
    disks = [restart_on_disk(cluster, name, 150) for name in CHUNKSERVERS]
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume = Volume(is_writer=True, timeout_s=30)
    fill_range(volume, 4 * MIB)
    time.sleep(2)
    for disk in disks:
        length = shutil.disk_usage(disk).free - (MIB if IS_CONTROL else 0)
        run_program("fallocate", "-l", length, disk / "other-file")
    time.sleep(5)
    first_epoch = cluster.get_epoch()
    for index, name in enumerate(CHUNKSERVERS if variant == "each" else [cluster.get_primary()]):
        corrupt_block(cluster, name, index * PAGE_SIZE)
    (status, _), stall_s = measure_call(volume.read_range, 0, MIB)
    check_outcome(status == "ok" and stall_s <= 15,
                  f"expected the read within 15 s; got '{status[:7]}' after {stall_s:.1f} s and"
                  f" {cluster.get_epoch() - first_epoch} new epochs")


def test_read_waits_for_serial_repair():
    """K231: on 5 ms disks, one block in each 16 KiB of 8 MiB is damaged at the primary alone, and a
    client reads that range. Control: no damage."""
    cluster = start_cluster("--controllers", "1", "--network-threads", "0", "--disk-latency", "5ms")
    cluster.create_volume()
    volume = Volume(is_writer=True, timeout_s=120)
    fill_range(volume, 8 * MIB)
    time.sleep(2)
    primary = cluster.get_primary()
    for offset in range(0, 0 if IS_CONTROL else 8 * MIB, PAGE_SIZE):
        corrupt_block(cluster, primary, offset)
    (status, _), stall_s = measure_call(volume.read_range, 0, 8 * MIB)
    check_outcome(status == "ok" and stall_s <= 15,
                  f"expected the read within 15 s; got '{status[:7]}' after {stall_s:.1f} s")


def test_read_waits_for_full_member_with_last_good_copy():
    """K279: a block is damaged on two members, and intact on the third, which lags on a full disk.
    Control: space is freed before the read."""
    cluster = start_cluster("--controllers", "1", "--network-threads", "0", "--log-size", "16MiB")
    full_member, *other_members = CHUNKSERVERS
    disk = restart_on_disk(cluster, full_member, 400)
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, expected = Volume(is_writer=True, timeout_s=60), os.urandom(BLOCK_SIZE)
    volume.write_checked(0, expected)
    wait_for_checkpoint(cluster, 0, expected)
    # `dd` ends with ENOSPC, whatever the chunkserver allocates meanwhile.
    run_program("dd", "if=/dev/zero", f"of={disk / 'other-file'}", "bs=1M", check=False)
    write_in_parallel(volume, range(GIB, GIB + 64 * MIB, MIB), MIB, thread_count=1)
    for name in other_members:
        corrupt_block(cluster, name, 0)
    if IS_CONTROL:
        (disk / "other-file").unlink()
    else:
        volume.set_timeout(15)
    status, data = volume.read_range(0, BLOCK_SIZE)
    check_outcome(not status.startswith("timeout"),
                  f"expected the read within 15 s; got '{status}'")
    assert (status, data) == ("ok", expected)


def test_damage_beside_lost_disk_delays_floor():
    """K267: a backup that has missed 192 MiB returns over 50 Mbit/s to a primary with one damaged
    block. The other backup is wiped. Control: no block is damaged."""
    cluster = start_cluster("--controllers", "1", "--network-threads", "0", "--log-size", "16MiB")
    network = Network(cluster)
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, block = Volume(is_writer=True, timeout_s=60), os.urandom(BLOCK_SIZE)
    lagging_member, *other_members = CHUNKSERVERS
    cluster.kill_node(lagging_member)
    volume.write_checked(0, block)
    write_in_parallel(volume, range(GIB, GIB + 192 * MIB, MIB), MIB, thread_count=1)
    wait_for_checkpoint(cluster, 0, block, other_members)
    primary = cluster.get_primary()
    (backup,) = set(other_members) - {primary}
    if not IS_CONTROL:
        for name in other_members:
            corrupt_block(cluster, name, 0)
        volume.set_timeout(3)
        volume.read_range(0, BLOCK_SIZE)  # The primary finds the damage, and cannot repair it.
    cluster.kill_node(backup)
    network.limit_bandwidth(50, [primary])
    cluster.wipe_node(backup)
    cluster.start_child_node(backup)
    cluster.start_child_node(lagging_member)
    volume.set_timeout(15)
    status = volume.write_range(2 * GIB, block)
    check_outcome(not status.startswith("timeout"),
                  f"expected another block's write within 15 s; got '{status}'")
    assert status == "ok"
