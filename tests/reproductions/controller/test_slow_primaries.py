"""Primaries that are slow without stopping."""

import signal
import time

from testbed.client import Volume, write_in_parallel
from testbed.cluster import start_cluster
from testbed.conditions import wait_for_empty_logs
from testbed.disks import FaultyDisk
from testbed.loads import Probe, create_serving_chunks, start_write_probe
from testbed.network import Network
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import start_thread
from testbed.units import CHUNK_SIZE, GIB, MIB


def check_longest_wait(cluster, probe):
    wait_s = probe.get_longest_wait_s()
    check_outcome(wait_s <= 15,
                  f"expected each request within 15 s; one waited for {wait_s:.1f} s; epochs"
                  f" {[chunk['epoch'] for chunk in cluster.list_chunks()]},"
                  f" healthy = {cluster.is_healthy()}")


def test_slow_disk_keeps_primary_without_writes():
    """K233: the primary's disk takes 0.8 s for each batch of operations, and only a reader is
    active. Control: the writer writes too."""
    cluster = start_cluster("--log-size", "16MiB", "--network-threads", 0, "--cache-size", "16MiB")
    disk = FaultyDisk(cluster, "chunkserver-1")
    writer = create_serving_chunks(cluster, 3)
    offset = CHUNK_SIZE * next(chunk["index"] for chunk in cluster.list_chunks()
                               if chunk["primary"] == "chunkserver-1")
    write_in_parallel(writer, range(offset, offset + 64 * MIB, MIB), MIB, thread_count=1)
    wait_for_empty_logs(cluster)

    def delay_disk():
        while True:
            disk.server.send_signal(signal.SIGSTOP)
            time.sleep(0.8)
            disk.server.send_signal(signal.SIGCONT)
            time.sleep(0.001)

    start_thread(delay_disk)
    if IS_CONTROL:
        start_write_probe(writer, offset + GIB)
    reader = Volume(timeout_s=100)
    probe = Probe(lambda: reader.read_range(offset, 32 * MIB)[0], 1)
    time.sleep(45)
    check_longest_wait(cluster, probe)


def test_primary_with_slow_link_is_kept():
    """K233: the primary's interface falls to 10 Mbit/s during serial writes of 16 MiB. Control: a
    backup's does."""
    cluster = start_cluster("--log-size", "256MiB", "--network-threads", 0, "--disk-latency", "2ms")
    network = Network(cluster)
    probe = start_write_probe(create_serving_chunks(cluster, 1), length=16 * MIB, interval_s=0.3)
    assert probe.wait_for_successes(5, 30)
    network.limit_bandwidth(10, [cluster.get_backups()[0] if IS_CONTROL else cluster.get_primary()])
    time.sleep(45)
    check_longest_wait(cluster, probe)
