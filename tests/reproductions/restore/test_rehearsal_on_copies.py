"""A restore beside a standby that has led a rehearsal on copies of the disks."""

import re
import shutil
import time

from harness.command import run_program
from testbed.client import Volume, describe_page, make_page, write_and_close
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.metadata import (back_up_metadata, make_lost_controllers_flag, replace_etcd,
                              restore_metadata)
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import get_output
from testbed.timing import poll_until
from testbed.units import PAGE_SIZE


def check_written_page():
    status, data = Volume().read_range(0, PAGE_SIZE)
    check_outcome(data == make_page("written"),
                  f"expected the page 'written'; got {status} and {describe_page(data)}")


def check_restore_after_power_loss(cluster, names):
    write_and_close({0: "written"})
    cluster.wait_until_healthy()
    backup_path = back_up_metadata(cluster)
    cluster.kill_nodes(names)
    replace_etcd(cluster)
    lost_names = [name for name in cluster.list_names("controller") if name in names]
    flags = [make_lost_controllers_flag(cluster, lost_names)] if lost_names else []
    restore_metadata(cluster, backup_path, *flags)
    cluster.try_start_nodes(names)
    if not poll_until(cluster.is_healthy, 15):
        recovery = cluster.run("volume", "force-recover", "db", check=False)
        check_outcome(False, f"expected a healthy cluster; got {cluster.get_status_text()};"
                      f" force-recover: {get_output(recovery)}")
    check_written_page()


def test_rehearsal_makes_disks_seem_rolled_back():
    """K242: a spare controller rehearses a restore on copies of the data directories, under another
    `etcd.prefix` and port, and later runs as a standby. After a power loss that destroys etcd, a
    newer backup is restored. Control: the spare's state directory is emptied after the
    rehearsal."""
    cluster = start_cluster("--lease-duration", "3s", "--log-size", "16MiB")
    cluster.create_volume()
    write_and_close({0: "first"})
    cluster.wait_until_healthy()
    spare, address = "controller-3", "127.0.0.1:7004"
    names, backup_path = [spare, *CHUNKSERVERS], back_up_metadata(cluster)
    configs = {path: path.read_text() for path in
               [cluster.config, *(cluster.directory / name / "config.toml" for name in names)]}
    cluster.stop_nodes(names)
    cluster.set_node_option(spare, "listen", address)
    cluster.set_node_option(spare, "etcd.prefix", "/rehearsal/")
    cluster.start_child_node(spare)
    cluster.config.write_text(re.sub(r"(?m)^controllers = .*", f'controllers = ["{address}"]',
                                     configs[cluster.config]))
    restore_metadata(cluster, backup_path)
    for name in CHUNKSERVERS:
        run_program("cp", "-a", cluster.get_data_directory(name), cluster.root / name)
        cluster.set_node_option(name, "data_directory", str(cluster.root / name))
        cluster.set_node_option(name, "controllers", [address])
        cluster.start_child_node(name)
    cluster.wait_until_healthy()
    write_and_close({index * PAGE_SIZE: "rehearsal" for index in range(100)})
    time.sleep(3)
    cluster.stop_nodes(names)
    for path, text in configs.items():
        path.write_text(text)
    if IS_CONTROL:
        shutil.rmtree(cluster.directory / spare / f"{spare}-state")

    cluster.try_start_nodes(names)
    check_restore_after_power_loss(cluster, [*CHUNKSERVERS, spare])


def roll_back_stopped_cluster(cluster):
    """Copies the data directories of etcd and the chunkservers, runs further writes, and restores
    the copies. Leaves all nodes stopped. In a control run, also empties the state directories."""
    names = cluster.list_names()
    cluster.stop_nodes(CHUNKSERVERS)
    cluster.kill_nodes(names)
    for name in [*CHUNKSERVERS, *cluster.list_names("etcd")]:
        run_program("cp", "-a", cluster.get_data_directory(name), cluster.root / name)
    cluster.start()
    write_and_close({index * PAGE_SIZE: "abandoned" for index in range(100)})
    time.sleep(3)
    cluster.kill_nodes(names)
    for name in [*CHUNKSERVERS, *cluster.list_names("etcd")]:
        shutil.rmtree(cluster.get_data_directory(name))
        (cluster.root / name).rename(cluster.get_data_directory(name))
    for path in cluster.directory.glob("*/*-state") if IS_CONTROL else []:
        shutil.rmtree(path)


def test_cold_rollback_breaks_later_restore():
    """K242: etcd and all chunkservers return to copies from one graceful stop, and serve again.
    After a power loss that destroys etcd, a newer backup is restored. Control: the controllers'
    state directories are emptied at the rollback."""
    cluster = start_cluster("--lease-duration", "3s", "--log-size", "16MiB")
    cluster.create_volume()
    write_and_close({0: "first"})
    roll_back_stopped_cluster(cluster)
    cluster.start()
    check_restore_after_power_loss(cluster, CHUNKSERVERS)


def restore_with_abandoned_summary():
    """Returns a cluster that was restored from a backup older than its rollback. One controller
    was stopped from that rollback until the loss of etcd."""
    cluster = start_cluster("--lease-duration", "3s", "--log-size", "16MiB")
    cluster.create_volume()
    write_and_close({0: "first"})
    backup_path = back_up_metadata(cluster)
    roll_back_stopped_cluster(cluster)
    *running_controllers, stopped_controller = cluster.list_names("controller")
    cluster.try_start_nodes([name for name in cluster.list_names() if name != stopped_controller])
    cluster.wait_until_healthy()
    write_and_close({0: "written"})
    cluster.kill_nodes(CHUNKSERVERS)
    replace_etcd(cluster)
    cluster.stop_nodes(running_controllers)
    cluster.try_start_nodes([stopped_controller])
    restore_metadata(cluster, backup_path,
                     make_lost_controllers_flag(cluster, running_controllers))
    cluster.try_start_nodes([*running_controllers, *CHUNKSERVERS])
    assert poll_until(
        lambda: cluster.is_healthy() or "lost two of their three" in cluster.get_status_text())
    return cluster


def test_stopped_controller_keeps_abandoned_summary():
    """K242: the restored volume must serve without a forced recovery. Control: the controllers'
    state directories are emptied at the rollback."""
    cluster = restore_with_abandoned_summary()
    check_outcome(cluster.is_healthy(),
                  f"expected a healthy cluster; got {cluster.get_status_text()}")
    check_written_page()


def test_forced_recovery_refuses_three_rolled_back_members():
    """K242: `force-recover` must recover a chunk whose three members all count as rolled back.
    Control: the controllers' state directories are emptied at the rollback."""
    cluster = restore_with_abandoned_summary()
    if not cluster.is_healthy():
        recovery = cluster.run("volume", "force-recover", "db", "--accept-data-loss", check=False)
        check_outcome(recovery.returncode == 0,
                      f"expected a forced recovery; got {get_output(recovery)}")
    cluster.wait_until_healthy()
    check_written_page()
