"""A change of leader during `cleat metadata restore`."""

import signal

from harness.command import CLEAT, COMMAND_TIMEOUT_S
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.metadata import back_up_metadata
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import signal_processes
from testbed.timing import poll_until


def test_leader_change_fails_large_restore():
    """K285: the leader is killed once it has all pages of a backup. Control: it is not killed."""
    cluster = start_cluster("--log-size", "64MiB")
    for name in ("first", "second"):
        cluster.create_volume(name, "40TiB")
    cluster.kill_nodes(CHUNKSERVERS)
    backup_path, leader = back_up_metadata(cluster), cluster.get_leader()
    etcd_pids = [node.pid for node in cluster.list_nodes("etcd")]
    signal_processes(etcd_pids, signal.SIGSTOP)
    restore = cluster.spawn_process(CLEAT, "metadata", "restore", backup_path, "--overwrite",
                                    cluster.get_nodes_flag())
    # The leader accepts pages for 2 s without etcd.
    poll_until(lambda: "restoring" in cluster.read_log(leader), 3)
    if not IS_CONTROL:
        cluster.kill_node(leader)
    signal_processes(etcd_pids, signal.SIGCONT)
    exit_status = restore.wait(COMMAND_TIMEOUT_S)
    check_outcome(exit_status == 0, f"expected the exit status 0; got {exit_status}")
