"""Restores by a controller whose state directory has outdated summaries."""

import re
import time

from harness.command import CLEAT
from testbed.client import OpenError, Volume, describe_page, make_page, write_and_close
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.metadata import (back_up_metadata, make_lost_controllers_flag, replace_etcd,
                              restore_metadata)
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.timing import poll_until
from testbed.units import CHUNK_SIZE, PAGE_SIZE


def start_with_page(*flags):
    cluster = start_cluster("--lease-duration", "3s", "--balance-interval", "1h", *flags)
    cluster.create_volume()
    write_and_close({0: "written"})
    cluster.wait_until_healthy()
    return cluster


def restart_controllers(cluster):
    names = cluster.list_names("controller")
    cluster.stop_nodes(names)
    cluster.try_start_nodes(names)
    cluster.get_leader()


def check_page_is_served(cluster):
    poll_until(cluster.is_healthy, 20)
    try:
        status, data = Volume(timeout_s=3, open_timeout_s=3).read_range(0, PAGE_SIZE)
    except OpenError as error:
        status, data = str(error), b""
    check_outcome(data == make_page("written"),
                  f"expected the page 'written'; got {status} and {describe_page(data)}; status:"
                  f" {cluster.get_status_text()}")


def test_rehearsed_deletion_blocks_restore():
    """K242: a spare controller rehearses a restore under another `etcd.prefix` and port, and the
    operator deletes the rehearsal's volume. That controller later leads the real restore of a newer
    backup. Control: the rehearsal deletes no volume."""
    cluster = start_with_page()
    spare, client_config = "controller-3", cluster.config.read_text()
    config_path = cluster.directory / spare / "config.toml"
    spare_config, backup_path = config_path.read_text(), back_up_metadata(cluster)
    cluster.stop_node(spare)
    cluster.set_node_option(spare, "listen", "127.0.0.1:7004")
    cluster.set_node_option(spare, "etcd.prefix", "/rehearsal/")
    cluster.start_child_node(spare)
    cluster.config.write_text(
        re.sub(r"(?m)^controllers = .*", 'controllers = ["127.0.0.1:7004"]', client_config))
    restore_metadata(cluster, backup_path)
    assert poll_until(lambda: cluster.query_json("volume", "list").get("volumes"))
    if not IS_CONTROL:
        cluster.run("volume", "delete", "db", "--force")
    time.sleep(2)
    cluster.stop_node(spare)
    cluster.config.write_text(client_config)
    config_path.write_text(spare_config)

    cluster.wait_until_healthy()
    back_up_metadata(cluster)
    cluster.kill_nodes(["controller-1", "controller-2", *cluster.list_names("etcd")])
    cluster.start_child_node(spare)
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path,
                     make_lost_controllers_flag(cluster, ["controller-1", "controller-2"]))
    check_page_is_served(cluster)


def test_saved_summary_revives_removed_node():
    """K242: after the backup, a node joins, the controllers restart, and the node is removed. Then
    etcd is lost. Control: the controllers do not restart."""
    cluster = start_with_page()
    backup_path = back_up_metadata(cluster)
    name = cluster.add_chunkserver()
    time.sleep(2)
    if not IS_CONTROL:
        restart_controllers(cluster)
    cluster.run("node", "remove", name)
    cluster.stop_node(name)
    time.sleep(3)
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path, node_names=CHUNKSERVERS)
    poll_until(cluster.is_healthy, 20)
    result = cluster.run("volume", "resize", "db", "--size", "20GiB", check=False)
    check_outcome(name not in cluster.get_node_states() and result.returncode == 0,
                  f"expected no {name}; resize: {result.stderr}; {cluster.get_status_text()}")


def test_saved_summary_repeats_failed_resize():
    """K242: a resize fails during an outage in which the controller restarts. A backup from after
    that is restored. Control: the controller restarts after the resize has failed."""
    cluster = start_with_page("--controllers", 1)
    names = cluster.get_backups()
    for name in names:
        cluster.add_chunkserver(cluster.get_node(name).rack)
    cluster.stop_nodes(names)
    resize = cluster.spawn_process(CLEAT, "volume", "resize", "db", "--size", "100GiB")
    time.sleep(4)
    resize.kill()
    time.sleep(8 if IS_CONTROL else 0)
    restart_controllers(cluster)
    cluster.try_start_nodes(names)
    cluster.wait_until_healthy()
    assert Volume().get_size() == CHUNK_SIZE
    time.sleep(3)
    backup_path = back_up_metadata(cluster)
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path)
    cluster.wait_until_healthy()
    time.sleep(2)
    size = Volume().get_size()
    check_outcome(size == CHUNK_SIZE, f"expected {CHUNK_SIZE} bytes; got {size}")
