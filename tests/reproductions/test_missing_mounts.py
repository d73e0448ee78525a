"""Data directories whose file system is not mounted."""

import os

import pytest

from harness.command import run_program
from testbed.client import Volume
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.metadata import back_up_metadata, replace_etcd
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.timing import poll_until
from testbed.units import BLOCK_SIZE


def mount_disk(cluster, name):
    run_program("mount", "--bind", cluster.root / name, cluster.get_data_directory(name))


def restart_on_mount(cluster, name, has_sandbox):
    cluster.stop_node(name)
    (cluster.root / name).mkdir()
    run_program("mount", "-t", "tmpfs", "tmpfs", cluster.root / name)
    run_program("cp", "-aT", cluster.get_data_directory(name), cluster.root / name)
    cluster.wipe_node(name)
    if has_sandbox:
        run_program("mount", "--bind", *[cluster.get_data_directory(name)] * 2)
    mount_disk(cluster, name)
    cluster.set_node_option(name, "allow_volatile_storage", True)
    assert cluster.try_start_node(name)
    cluster.wait_until_healthy()


@pytest.mark.parametrize("variant", ["plain", "sandbox", "restore", "renamed"])
def test_chunk_is_rebuilt_onto_missing_mounts(variant):
    """K1, K194: two nodes restart in turn without their mounts, and both disks are mounted later.
    A sandbox binds the data directory onto itself, as systemd does. The restore is between the two
    restarts. A renamed directory was no mount before. Control: the disks stay in place."""
    cluster = start_cluster("--controllers", "1", "--log-size", "16MiB", "--lease-duration", "3s")
    names = CHUNKSERVERS[:2]
    cluster.create_volume()
    for name in CHUNKSERVERS:
        if variant != "renamed" or IS_CONTROL:
            restart_on_mount(cluster, name, variant == "sandbox")
    backup_path = back_up_metadata(cluster)
    for name in names:
        cluster.stop_node(name)
        if variant == "renamed" and not IS_CONTROL:
            cluster.get_data_directory(name).rename(cluster.root / name)
        elif not IS_CONTROL:
            run_program("umount", "--lazy", cluster.get_data_directory(name))
        assert cluster.try_start_node(name)
        poll_until(cluster.is_healthy, 60 if name == names[0] else 5)
        if name == names[0] and variant == "restore":
            replace_etcd(cluster)
            cluster.run("metadata", "restore", backup_path)
            cluster.wait_until_healthy()
        log_step(cluster.get_status_text())
    writer, expected = Volume(is_writer=True), os.urandom(BLOCK_SIZE)
    writer.write_checked(0, expected)
    writer.close_volume()
    cluster.stop_nodes(names)
    for name in names:
        mount_disk(cluster, name)
    cluster.try_start_nodes(names)
    status, data = Volume(timeout_s=30).read_range(0, BLOCK_SIZE)
    check_outcome(
        status == "ok" and data == expected,
        f"expected the acknowledged write; got '{status[:100]}'; {cluster.get_status_text()[:500]}",
    )
