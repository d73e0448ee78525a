"""A restore beside other commands, which the leader refuses."""

import re
import subprocess
import time

from harness.command import CLEAT
from testbed.cluster import start_cluster
from testbed.disks import roll_back_disk
from testbed.metadata import back_up_metadata, replace_etcd, snapshot_etcd
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.proxy import TcpProxy
from testbed.timing import poll_until

RESTORE_TIMEOUT_S = 45


def check_restore_beside_job(cluster, backup_path, *flags):
    proxy = TcpProxy(cluster.get_port("controller-1"))
    proxy.delay_s = 0.04
    config = cluster.directory / "proxied.toml"
    config.write_text(cluster.config.read_text().replace(
        cluster.get_node("controller-1").address, proxy.address))
    if not IS_CONTROL:
        cluster.spawn_process("sh", "-c", f"until {CLEAT} snapshot create db nightly; do :; done")
    time.sleep(2)  # The job must be repeating its command before the first attempt.
    restore = cluster.spawn_process(CLEAT, "--config", config, "metadata", "restore", backup_path,
                                    *flags, cluster.get_nodes_flag())
    try:
        exit_status = restore.wait(RESTORE_TIMEOUT_S)
    except subprocess.TimeoutExpired:
        exit_status = None
    check_outcome(exit_status == 0,
                  f"expected a restore within {RESTORE_TIMEOUT_S} s; got the exit status "
                  f"{exit_status}: {restore.get_last_log_line()}")


def test_refused_commands_starve_restore():
    """K893: etcd is rolled back, so the leader changes nothing until a restore. A job repeats
    `snapshot create`, which is refused. The operator restores over a link with a round trip of
    80 ms. Control: without the job."""
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume()
    copy_paths = snapshot_etcd(cluster)
    for index in range(10):
        cluster.run("volume", "limit", "db", "--iops", 100_000 + index)
    backup_path = back_up_metadata(cluster)
    time.sleep(3)  # Each chunkserver has had heartbeat responses with the latest version.
    cluster.kill_nodes(copy_paths)
    for name, path in copy_paths.items():
        roll_back_disk(cluster, name, path)
    cluster.try_start_nodes(copy_paths)
    assert poll_until(lambda: "metadata restore" in cluster.get_status_text())
    check_restore_beside_job(cluster, backup_path, "--overwrite")


def test_refused_commands_starve_restore_of_empty_etcd():
    """K951: as K893, but etcd's data is lost, and the optional `cluster_id` is not set. Control:
    without the job."""
    cluster = start_cluster("--controllers", "1")
    cluster.config.write_text(re.sub(r"cluster_id = .*\n", "", cluster.config.read_text()))
    cluster.create_volume()
    backup_path = back_up_metadata(cluster)
    replace_etcd(cluster)
    check_restore_beside_job(cluster, backup_path)
