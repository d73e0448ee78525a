"""Data directories whose file system is not mounted."""

import os

import pytest

from harness.command import run_program
from testbed.client import Volume
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.conditions import wait_until_out_of_sync
from testbed.metadata import back_up_metadata, replace_etcd, restore_metadata
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.units import BLOCK_SIZE, CHUNK_SIZE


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
    names, expected = CHUNKSERVERS[:2], os.urandom(BLOCK_SIZE)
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
        if not IS_CONTROL:
            cluster.wait_until_refused(name)
        if name == names[0]:
            writer = Volume(is_writer=True)
            writer.write_checked(0, expected)
            writer.close_volume()
        if name == names[0] and variant == "restore":
            replace_etcd(cluster)
            restore_metadata(cluster, backup_path)
        log_step(cluster.get_status_text())
    for name in names:
        assert IS_CONTROL or cluster.get_node_states()[name]["state"] == "down"
        mount_disk(cluster, name)
    cluster.wait_until_healthy()
    status, data = Volume(timeout_s=30).read_range(0, BLOCK_SIZE)
    check_outcome(
        status == "ok" and data == expected,
        f"expected the acknowledged write; got '{status[:100]}'; {cluster.get_status_text()[:500]}",
    )


@pytest.mark.parametrize("variant", ["3", "6"])
def test_chunk_created_before_late_mount(variant):
    """K1: a volume is created and written while two of `variant` nodes run on the empty mount
    points of their disks. Control: the disks stay in place."""
    chunk_count, names, expected = 10, CHUNKSERVERS[:2], os.urandom(BLOCK_SIZE)
    cluster = start_cluster("--controllers", "1", "--log-size", "16MiB", "--chunkservers", variant)
    for name in [] if IS_CONTROL else names:
        cluster.stop_node(name)
        cluster.get_data_directory(name).rename(cluster.root / name)
        cluster.start_node(name)
        cluster.wait_until_refused(name)

    def restart_on_disks():
        cluster.stop_nodes(names)
        for name in [] if IS_CONTROL else names:
            mount_disk(cluster, name)
        cluster.try_start_nodes(names)

    if variant == "3":
        assert IS_CONTROL or "racks" in cluster.get_error("volume", "create", "db", "--size=10GiB")
        restart_on_disks()
    cluster.create_volume("db", f"{chunk_count * 10}GiB")
    writer = Volume(is_writer=True, timeout_s=25)
    for index in range(chunk_count):
        writer.write_checked(index * CHUNK_SIZE, expected)
    restart_on_disks()
    lost_indexes = [index for index in range(chunk_count)
                    if writer.read_range(index * CHUNK_SIZE, BLOCK_SIZE) != ("ok", expected)]
    check_outcome(not lost_indexes, f"expected every write; chunks {lost_indexes} are unreadable")


def test_stale_copies_under_mount_points_hide_write():
    """K1: two nodes restart in turn without their mounts, on stale copies of their own disks. Each
    is refused until its disk is mounted. They acknowledge a write while the third is stopped, and
    restart.
    Control: the disks stay mounted."""
    cluster = start_cluster("--controllers", "1", "--log-size", "16MiB", "--lease-duration", "3s")
    (*names, lagging_member), expected = CHUNKSERVERS, os.urandom(BLOCK_SIZE)
    cluster.create_volume()
    for name in names:
        cluster.stop_node(name)
        run_program("cp", "-aT", cluster.get_data_directory(name), cluster.root / name)
        mount_disk(cluster, name)
        cluster.start_node(name)
        cluster.wait_until_healthy()
    writer = Volume(is_writer=True)
    writer.write_checked(0, os.urandom(BLOCK_SIZE))
    for name in names:
        cluster.stop_node(name)
        wait_until_out_of_sync(cluster, name)
        if not IS_CONTROL:
            run_program("umount", "--lazy", cluster.get_data_directory(name))
        cluster.start_node(name)
        if not IS_CONTROL:
            cluster.wait_until_refused(name)
            mount_disk(cluster, name)
        cluster.wait_until_healthy()
    cluster.stop_node(lagging_member)
    writer.write_checked(0, expected)
    writer.close_volume()
    cluster.stop_nodes(names)
    cluster.try_start_nodes(CHUNKSERVERS)
    status, data = Volume(timeout_s=15).read_range(0, BLOCK_SIZE)
    check_outcome(
        status == "ok" and data == expected,
        f"expected the acknowledged write; got '{status[:100]}'; {cluster.get_status_text()}",
    )
