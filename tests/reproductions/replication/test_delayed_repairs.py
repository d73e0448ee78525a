"""Requests beside damaged blocks whose repair waits for a full or slow member."""

import shutil
import time

import pytest

from harness.command import run_program
from testbed.client import Volume, fill_range
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.conditions import wait_for_empty_logs
from testbed.disks import restart_on_disk
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.store_files import corrupt_block
from testbed.timing import measure_call
from testbed.units import MIB, PAGE_SIZE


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
    wait_for_empty_logs(cluster)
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
    wait_for_empty_logs(cluster)
    primary = cluster.get_primary()
    for offset in range(0, 0 if IS_CONTROL else 8 * MIB, PAGE_SIZE):
        corrupt_block(cluster, primary, offset)
    (status, _), stall_s = measure_call(volume.read_range, 0, 8 * MIB)
    check_outcome(status == "ok" and stall_s <= 15,
                  f"expected the read within 15 s; got '{status[:7]}' after {stall_s:.1f} s")
