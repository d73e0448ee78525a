"""Data directories whose file system is not mounted."""

import os

import pytest

from harness.command import run_program
from testbed.client import Volume
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.timing import poll_until
from testbed.units import BLOCK_SIZE


@pytest.mark.parametrize("variant", ["plain", "sandbox"])
def test_chunk_is_rebuilt_onto_missing_mounts(variant):
    """K1: two nodes restart in turn without their mounts, and both disks are mounted later. A
    sandbox binds the data directory onto itself, as systemd does. Control: they stay mounted."""
    cluster = start_cluster("--controllers", "1", "--log-size", "16MiB")
    names = CHUNKSERVERS[:2]

    def mount_disk(name):
        run_program("mount", "--bind", cluster.root / name, cluster.get_data_directory(name))

    for name in names:
        cluster.stop_node(name)
        disk, directory = cluster.root / name, cluster.get_data_directory(name)
        disk.mkdir()
        run_program("mount", "-t", "tmpfs", "tmpfs", disk)
        run_program("cp", "-aT", directory, disk)
        cluster.wipe_node(name)
        if variant == "sandbox":
            run_program("mount", "--bind", directory, directory)
        mount_disk(name)
        assert cluster.try_start_node(name)
    cluster.create_volume()
    cluster.wait_until_healthy()
    for name in names:
        cluster.stop_node(name)
        if not IS_CONTROL:
            run_program("umount", "--lazy", cluster.get_data_directory(name))
        assert cluster.try_start_node(name)
        poll_until(cluster.is_healthy, 60 if name == names[0] else 5)
    writer, expected = Volume(is_writer=True), os.urandom(BLOCK_SIZE)
    writer.write_checked(0, expected)
    writer.close_volume()
    cluster.stop_nodes(names)
    for name in names:
        mount_disk(name)
    cluster.try_start_nodes(names)
    status, data = Volume(timeout_s=30).read_range(0, BLOCK_SIZE)
    check_outcome(
        status == "ok" and data == expected,
        f"expected the acknowledged write; got '{status[:100]}'; {cluster.get_status_text()[:500]}",
    )
