"""Failovers and repairs beside single links that have failed."""

import os
import re
import signal
import time

import pytest

from testbed.cluster import start_cluster
from testbed.loads import create_serving_chunks, start_write_probe
from testbed.network import Network, become_client, set_ethernet_mtu
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.timing import measure_call, poll_until
from testbed.units import MIB, PAGE_SIZE, STALL_BOUND_S


def check_request_stall(request, *arguments):
    status, stall_s = measure_call(request, *arguments)
    check_outcome(
        status == "ok" and stall_s <= STALL_BOUND_S,
        f"expected a result within {STALL_BOUND_S} s; got {status[:7]!r} after {stall_s:.1f} s")


def start_filtered_cluster(*flags, chunk_count=1):
    cluster = start_cluster("--network-threads", "0", *flags)
    set_ethernet_mtu()
    network = Network(cluster)
    become_client("writer")
    volume = create_serving_chunks(cluster, chunk_count)
    volume.set_timeout(30)
    return cluster, network, volume


@pytest.mark.parametrize("variant", ["controller", "etcd"])
def test_leader_cannot_commit_large_transactions(variant):
    """K209: the link of the leading controller, or that of the etcd leader to the controllers,
    drops packets over 1,400 bytes. A node with ten primaries is then killed. Control: it drops
    all."""
    cluster, network, volume = start_filtered_cluster(chunk_count=30)
    primary, leader = cluster.get_primary(), cluster.get_leader()
    condition = "" if IS_CONTROL else "meta length > 1400"
    if variant == "controller":
        network.cut_links(leader, network.names, condition)
    else:
        port = re.findall(r"using etcd member \S+:(\d+)", cluster.read_log(leader))[-1]
        member = next(name for name, ports in network.ports.items() if port in ports)
        network.cut_links(member, cluster.list_names("controller"), condition)
    time.sleep(20)
    cluster.kill_node(primary)
    check_request_stall(volume.write_range, 0, os.urandom(PAGE_SIZE))


def test_client_outage_disables_handovers():
    """K210: the writer reaches no chunkserver for 9 s, and so reports all three members. Later it
    reaches only one backup, which reaches only the other backup. Control: no first outage."""
    cluster, network, volume = start_filtered_cluster()
    probe = start_write_probe(volume, interval_s=0.1)
    if not IS_CONTROL:
        network.cut_links("writer", cluster.list_names("chunkserver"))
    time.sleep(9)
    network.restore_links()
    assert probe.wait_for_successes(20, 30)
    cluster.wait_until_healthy()
    primary, backups = cluster.get_primary(), cluster.get_backups()
    network.cut_links(primary, ["writer", backups[0]])
    network.cut_links("writer", [backups[1]])
    check_request_stall(volume.write_range, PAGE_SIZE, os.urandom(PAGE_SIZE))


@pytest.mark.parametrize("signal_name", ["SIGKILL", "SIGTERM"])
def test_requested_handover_extends_inherited_lease(signal_name):
    """K211: the primary is cut off from the controllers and the writer, and the leader stops 8 s
    later. Control: the writer still reaches the primary, and so requests no handover."""
    cluster, network, volume = start_filtered_cluster()
    primary, leader = cluster.get_primary(), cluster.get_leader()
    probe = start_write_probe(volume, interval_s=0.02)
    if not IS_CONTROL:
        network.cut_links(primary, ["writer"])
    time.sleep(1)  # The report after 2 s then always precedes the liveness timeout of 3 s.
    network.cut_links(primary, cluster.list_names("controller"))
    time.sleep(8)
    cluster.kill_node(leader, signal.Signals[signal_name])
    probe.wait_for_successes(200, 40)
    wait_s = probe.get_longest_wait_s()
    check_outcome(wait_s <= STALL_BOUND_S,
                  f"expected each write within {STALL_BOUND_S} s; one waited for {wait_s:.1f} s")


@pytest.mark.parametrize("variant", ["member", "spare"])
def test_one_failed_link_keeps_chunk_on_two_copies(variant):
    """K212: the primary cannot reach one backup, or the only spare node after a backup has died.
    The other backup reaches both. Control: that backup's link fails instead."""
    node_count = 3 if variant == "member" else 4
    cluster, network, volume = start_filtered_cluster(
        "--chunkservers", node_count, "--racks", node_count, "--rebuild-delay", "3s")
    primary, backups = cluster.get_primary(), cluster.get_backups()
    start_write_probe(volume, interval_s=0.1)
    spares = set(cluster.list_names("chunkserver")) - {primary, *backups}
    network.cut_links(backups[1] if IS_CONTROL else primary, spares or backups[:1])
    if spares:
        cluster.kill_node(backups[0])
    time.sleep(5)
    has_three_copies = poll_until(lambda: len(cluster.list_chunks()[0]["in_sync"]) == 3, 100, 1)
    check_outcome(has_three_copies,
                  f"expected three copies in sync within 105 s; got {cluster.list_chunks()[0]}")


def test_client_reaches_only_standbys_that_cannot_relay():
    """K215: the leader is cut off from the writer and the standbys, but reaches etcd and the nodes.
    The primary is then killed. Control: the standbys reach the leader."""
    cluster, network, volume = start_filtered_cluster()
    primary, leader = cluster.get_primary(), cluster.get_leader()
    network.cut_links(leader, ["writer", *([] if IS_CONTROL else cluster.list_names("controller"))])
    cluster.kill_node(primary)
    check_request_stall(volume.write_range, 0, os.urandom(PAGE_SIZE))


@pytest.mark.parametrize("loss_percent", [50])
def test_recovery_waits_for_deposed_lossy_primary(loss_percent):
    """K227: the primary's links to both backups lose some packets over 1,400 bytes, during writes
    of 1 MiB. The backups' disks take 2 ms, so the primary answers a seal first. Control: the links
    lose all packets."""
    cluster, network, volume = start_filtered_cluster()
    cluster.restart_as_children(cluster.get_backups()[:1], {"injection.disk_latency": "2ms"})
    cluster.restart_as_children(cluster.get_backups()[1:], {"injection.disk_latency": "2ms"})
    probe = start_write_probe(volume, length=MIB, interval_s=0.3)
    assert probe.wait_for_successes(5, 30)
    network.cut_links(
        cluster.get_primary(), cluster.get_backups(),
        "" if IS_CONTROL else f"meta length > 1400 numgen random mod 100 < {loss_percent}")
    time.sleep(60)
    wait_s = probe.get_longest_wait_s()
    check_outcome(wait_s <= 15, f"expected each write within 15 s; one waited for {wait_s:.1f} s")


def test_partial_backup_keeps_lossy_primary_in_merge():
    """K990: the primary's link to one backup loses half of its packets over 1,400 bytes, during
    writes of 1 MiB. So does its link to the other backup, two writes later. The first then takes a
    floor. Control: the second link stays intact."""
    cluster, network, volume = start_filtered_cluster()
    cluster.restart_as_children(cluster.get_backups()[:1], {"injection.disk_latency": "2ms"})
    cluster.restart_as_children(cluster.get_backups()[1:], {"injection.disk_latency": "2ms"})
    probe = start_write_probe(volume, length=MIB, interval_s=0.3)
    assert probe.wait_for_successes(5, 30)
    primary, backups = cluster.get_primary(), cluster.get_backups()
    for backup in backups[:1 if IS_CONTROL else 2]:
        network.cut_links(primary, [backup], "meta length > 1400 numgen random mod 100 < 50")
        probe.wait_for_successes(2, 20)
    probe.wait_for_successes(10, 20)
    wait_s = probe.get_longest_wait_s()
    check_outcome(wait_s <= 15, f"expected each write within 15 s; one waited for {wait_s:.1f} s")


def test_long_round_trip_gives_no_support():
    """K234: one backup is dead, and the round trip to the other takes 460 ms. Control: 200 ms."""
    cluster, network, volume = start_filtered_cluster()
    distant_node, dead_node = cluster.get_backups()
    cluster.kill_node(distant_node)
    cluster.set_node_option(distant_node, "injection.network_latency",
                            "200ms" if IS_CONTROL else "460ms")
    cluster.start_child_node(distant_node)
    time.sleep(10)
    cluster.wait_until_healthy()
    cluster.kill_node(dead_node)
    time.sleep(1)
    check_request_stall(lambda: volume.read_range(0, PAGE_SIZE)[0])
