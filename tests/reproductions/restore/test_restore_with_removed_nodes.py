"""Restores of a backup in which a node is declared lost, or is being removed."""

import shutil
import time

import pytest

from testbed.client import (
    OpenError, Volume, describe_page, fill_range, make_page, write_and_close)
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.conditions import wait_for_copy_start
from testbed.disks import roll_back_disk, save_disk
from testbed.metadata import (
    FORCED_RECOVERY_COMMAND, abandon_lost_member, back_up_metadata, replace_etcd, restore_metadata)
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.timing import poll_until
from testbed.units import MIB, PAGE_SIZE


def remove_nodes(cluster, names):
    """Trigger: the nodes are down during the command, so it declares them lost."""
    if not IS_CONTROL:
        cluster.stop_nodes(names)
        assert poll_until(lambda: all(cluster.get_node_states()[name]["state"] == "down"
                                      for name in names))
    for name in names:
        cluster.run("node", "remove", name)
    cluster.stop_nodes(names)


def read_first_page(timeout_s):
    try:
        return Volume(timeout_s=timeout_s, open_timeout_s=timeout_s).read_range(0, PAGE_SIZE)
    except OpenError as error:
        return str(error), bytes(PAGE_SIZE)


@pytest.mark.parametrize("variant", ["rolled-back", "lost"])
def test_restore_ignores_listed_nodes_once_declared_lost(variant):
    """K871: two nodes are removed while they are down, and the metadata is backed up. They join
    again, a forced recovery makes them members, and they acknowledge a write. etcd and the
    controller's state are lost, and the recovery's source is rolled back or lost. The restore lists
    all nodes, and the two start last. Control: they run while they are removed."""
    cluster = start_cluster("--controllers", "1", "--lease-duration", "5s",
                            "--balance-interval", "1h")
    cluster.create_volume()
    write_and_close({0: "old"})
    survivor, *absent_names = cluster.list_chunks()[0]["replicas"]
    new_names = [cluster.add_chunkserver(cluster.get_node(name).rack) for name in absent_names]
    remove_nodes(cluster, new_names)
    backup_path = back_up_metadata(cluster)
    copy_path = save_disk(cluster, survivor)
    cluster.wait_until_healthy()
    cluster.kill_nodes(absent_names)
    cluster.try_start_nodes(new_names)
    assert poll_until(lambda: set(new_names) <= set(cluster.get_node_states()))
    for name in absent_names:
        cluster.run("node", "remove", name, "--no-wait")
    cluster.run("volume", "force-recover", "db", "--accept-data-loss")
    cluster.wait_until_healthy()
    write_and_close({0: "new"})

    cluster.kill_nodes([survivor, *new_names])
    if variant == "rolled-back":
        roll_back_disk(cluster, survivor, copy_path)
    replace_etcd(cluster)
    cluster.kill_node("controller-1")
    shutil.rmtree(cluster.directory / "controller-1" / "controller-1-state")
    cluster.start_node("controller-1")
    restore_metadata(cluster, backup_path, node_names=[*CHUNKSERVERS, *new_names])
    cluster.try_start_nodes([*absent_names, *([survivor] if variant == "rolled-back" else [])])
    if variant == "lost":
        cluster.run("node", "remove", survivor, "--no-wait")
    if poll_until(lambda: FORCED_RECOVERY_COMMAND in cluster.get_status_text(), timeout_s=25):
        log_step("the operator follows the status:", cluster.get_status_text())
        abandon_lost_member(cluster)
    early_status, early_data = read_first_page(timeout_s=15)
    log_step("without the listed nodes:", early_status[:60], describe_page(early_data),
             cluster.get_status_text())
    cluster.try_start_nodes(new_names)
    time.sleep(5)
    late_status, late_data = read_first_page(timeout_s=5)
    check_outcome(early_status != "ok" or early_data == make_page("new"),
                  f"""expected no answer until the listed nodes {new_names} have reported; got
                  {describe_page(early_data)} instead of 'new', and after their start
                  {describe_page(late_data)} ({late_status[:40]}); status:
                  {cluster.get_status_text()}""")


def test_restore_waits_for_retired_node():
    """K873: the metadata is backed up during a planned removal. The removal ends, and the machine
    is retired. The restore lists the three remaining nodes. Control: the backup follows the
    removal."""
    cluster = start_cluster("--controllers", "1", "--chunkservers", "4", "--racks", "4")
    cluster.create_volume()
    cluster.wait_until_healthy()
    writer = Volume(is_writer=True)
    fill_range(writer, 32 * MIB)
    writer.close_volume()
    write_and_close({0: "written"})
    names = cluster.list_names("chunkserver")
    leaving = cluster.get_backups()[0]
    (target,) = set(names) - set(cluster.list_chunks()[0]["replicas"])
    cluster.stop_node(target)
    cluster.set_node_option(target, "copy_rate", "8MiB")
    cluster.start_node_and_wait_until_healthy(target)
    cluster.run("node", "remove", leaving, "--no-wait")
    wait_for_copy_start(cluster, target)
    backup_path = back_up_metadata(cluster)
    assert poll_until(lambda: leaving not in cluster.get_node_states(), 60)
    if IS_CONTROL:
        back_up_metadata(cluster)
    cluster.stop_node(leaving)
    time.sleep(3)
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path, node_names=sorted(set(names) - {leaving}))
    is_healthy = poll_until(cluster.is_healthy, 50)
    check_outcome(is_healthy, f"""expected a healthy cluster within 50 s, because every listed node
                  has reported; got the status: {cluster.get_status_text()}""")
