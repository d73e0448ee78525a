"""A copy replaces the only good copy of acknowledged zeros."""

import os

import pytest

from testbed.client import Volume, write_in_parallel
from testbed.cluster import start_cluster
from testbed.conditions import wait_for_empty_logs, wait_for_idle_disks
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.store_files import find_image, wait_for_checkpoint, write_file_range
from testbed.timing import poll_until
from testbed.units import BLOCK_SIZE, GIB, KIB, MIB, PAGE_SIZE


@pytest.mark.parametrize("variant",
                         ["one-sector", "changed-page", "all-sectors", "changed-all-sectors"])
def test_copy_replaces_intact_hole_with_damage(variant):
    """K293, K887: A page has a discarded block. While one member is stopped and lags, four bytes of
    another block's entry in that table sector are garbled on the other two members.
    With `changed-page`, the member misses a write to another sector of that table page.
    With `all-sectors`, each sector of that page is garbled.
    K887: `changed-all-sectors` has both.
    Control: the stopped member does not fall behind."""
    cluster = start_cluster("--controllers", "1", "--log-size", "4MiB")
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, page = Volume(is_writer=True), bytearray(os.urandom(PAGE_SIZE))
    volume.write_checked(0, bytes(page))
    assert volume.discard_range(BLOCK_SIZE, BLOCK_SIZE) == "ok"
    page[BLOCK_SIZE:2 * BLOCK_SIZE] = bytes(BLOCK_SIZE)
    wait_for_checkpoint(cluster, 0, bytes(page))
    wait_for_empty_logs(cluster)
    primary, (backup, intact_member) = cluster.get_primary(), cluster.get_backups()
    cluster.stop_node(intact_member)
    if not IS_CONTROL:
        if variant.startswith("changed"):
            volume.write_checked(MIB, os.urandom(BLOCK_SIZE))
        write_in_parallel(volume, range(GIB, GIB + 8 * MIB, 256 * KIB), 256 * KIB, 1)
    wait_for_idle_disks(cluster)
    cluster.stop_nodes([primary, backup])
    for name in (primary, backup):
        for sector_offset in range(0, BLOCK_SIZE, 512) if "all-sectors" in variant else [0]:
            write_file_range(find_image(cluster, name), sector_offset + 100, b"bad!")
    cluster.try_start_nodes([primary, backup])
    volume.write_checked(GIB, bytes(page))
    cluster.start_node(intact_member)
    poll_until(lambda: len(cluster.list_chunks()[0]["in_sync"]) == 3, 20)
    verification = cluster.try_verify()
    status, data = volume.read_range(0, PAGE_SIZE)
    check_outcome(status == "ok" and data == page,
                  f"expected the page that {intact_member} had; got '{status}', {verification}")
