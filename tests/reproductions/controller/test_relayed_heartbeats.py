"""Chunks with a member that reaches its peers, but no controller."""

import os
import signal

from testbed.client import Volume
from testbed.cluster import start_cluster
from testbed.network import CLIENT_NAMES, Network, become_client
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.timing import measure_call


def start_with_writer():
    cluster = start_cluster()
    network = Network(cluster)
    cluster.create_volume()
    cluster.wait_until_healthy()
    become_client("writer")
    writer = Volume(is_writer=True, timeout_s=30)
    assert writer.write_range(0, b"data") == "ok"
    return cluster, network, writer


def check_write_stall(writer):
    status, stall_s = measure_call(writer.write_range, 0, b"next")
    check_outcome(
        status == "ok" and stall_s <= 15,
        f"expected a write within 15 s; got {status[:7]!r} after {stall_s:.1f} s",
    )


def test_relay_keeps_old_primary():
    """K222: the writer reaches only a backup that is cut off from the controllers, and the primary
    is killed. Control: that backup reaches the controllers."""
    cluster, network, writer = start_with_writer()
    primary, (relay, successor) = cluster.get_primary(), cluster.get_backups()
    network.cut_links(successor, CLIENT_NAMES)
    if not IS_CONTROL:
        network.cut_links(relay, cluster.list_names("controller"))
    cluster.kill_node(primary)
    check_write_stall(writer)


def test_withdrawal_reaches_no_controller():
    """K222: the primary and the leading controller are lost while a backup is cut off from the
    controllers. Control: that backup reaches them."""
    cluster, network, writer = start_with_writer()
    lost_names = [cluster.get_leader(), cluster.get_primary()]
    if not IS_CONTROL:
        network.cut_links(cluster.get_backups()[0], cluster.list_names("controller"))
    for name in lost_names:
        os.kill(cluster.get_pid(name), signal.SIGSTOP)
    check_write_stall(writer)
