"""Writes that the primary refuses for an outdated snapshot ID, and that the client sends again."""

import itertools
import time

from testbed.client import Volume
from testbed.cluster import get_group_id, start_cluster
from testbed.network import become_client, limit_client_bandwidth, match_ports, set_ethernet_mtu
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import start_thread
from testbed.timing import measure_call
from testbed.units import MIB


def open_limited_volume(bandwidth, timeout_s):
    cluster = start_cluster("--controllers", "1", "--log-size", "256MiB")
    cluster.create_volume()
    cluster.create_volume("other")
    cluster.run("volume", "limit", "db", "--bandwidth", bandwidth)
    writer = Volume(is_writer=True, timeout_s=timeout_s)
    writer.write_checked(0, b"first")
    time.sleep(3)
    return cluster, writer


def test_snapshot_does_not_pause_limited_write():
    """K753: trigger: one snapshot precedes a write of 24 MiB to an idle volume with a limit of 1
    MiB/s. Control: the snapshot is of another volume."""
    cluster, writer = open_limited_volume("1MiB", timeout_s=60)
    cluster.run("snapshot", "create", "other" if IS_CONTROL else "db", "monday")
    status, latency_s = measure_call(writer.write_range, 0, bytes(24 * MIB))
    check_outcome(status == "ok" and latency_s < 5,
                  f"expected the write within 5 s; got {status[:200]!r} after {latency_s:.1f} s")


def check_writes_beside_snapshots(cluster, writer):
    def take_snapshots():
        for index in itertools.count():
            cluster.run("snapshot", "create", "other" if IS_CONTROL else "db", f"snapshot-{index}")
            time.sleep(5)

    start_thread(take_snapshots)
    time.sleep(1)
    results = []
    while len(results) < 3 and all(status == "ok" for status, _ in results):
        results.append(measure_call(writer.write_range, 0, bytes(32 * MIB)))
    log_step(cluster.get_status_text())
    status, latency_s = max(results, key=lambda result: result[1])
    check_outcome(status == "ok" and latency_s < 30, f"""expected each write within 30 s, where the
                  bandwidth needs 8 s; got {status[:200]!r} after {latency_s:.1f} s""")


def test_limited_write_completes_beside_snapshots():
    """K753: trigger: a snapshot is taken every 5 s, beside writes of 32 MiB under a limit of 4
    MiB/s. Control: the snapshots are of another volume."""
    check_writes_beside_snapshots(*open_limited_volume("4MiB", timeout_s=90))


def test_write_on_slow_link_completes_beside_snapshots():
    """K753: trigger: a snapshot is taken every 5 s, beside writes of 32 MiB over a link of 34
    Mbit/s. The volume has no limit. Control: the snapshots are of another volume."""
    cluster, writer = open_limited_volume("0", timeout_s=90)
    become_client("writer")
    set_ethernet_mtu()
    limit_client_bandwidth(
        f"meta skgid {get_group_id('writer')} {match_ports(cluster, 'chunkserver')}", 34)
    check_writes_beside_snapshots(cluster, writer)
