"""One node whose interface loses large packets, as with a high bit error rate."""

import time

import pytest

from harness.command import run_program
from testbed.cluster import start_cluster
from testbed.loads import create_serving_chunks, start_write_probe
from testbed.network import Network, become_client
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.timing import poll_until
from testbed.units import CHUNK_SIZE, KIB, MIB


@pytest.mark.parametrize("loss_percent", [25, 30, 40, 50])
def test_node_that_loses_large_packets_stalls_chunks(loss_percent):
    """K35: one node loses packets over 1,400 bytes on all of its links, during serial writes of
    256 KiB to nine chunks. Control: it loses every packet."""
    cluster = start_cluster("--network-threads", "0", "--disk-latency", "2ms")
    run_program("ip", "link", "set", "lo", "mtu", 1500, "gso_max_segs", 1)
    network = Network(cluster)
    become_client("writer")
    volume = create_serving_chunks(cluster, 9)
    probes = [start_write_probe(volume, index * CHUNK_SIZE, 256 * KIB, 0.3) for index in range(9)]
    assert poll_until(lambda: all(probe.success_count >= 3 for probe in probes))
    network.cut_links(
        "chunkserver-3", network.names,
        "" if IS_CONTROL else f"meta length > 1400 numgen random mod 100 < {loss_percent}")
    time.sleep(50)
    waits = [(round(probe.get_longest_wait_s(), 1), chunk["epoch"], chunk["primary"])
             for probe, chunk in zip(probes, cluster.list_chunks())]
    assert max(waits)[0] < 40, f"expected no permanent stall; got {waits}"
    check_outcome(max(waits)[0] <= 15,
                  f"expected each write within 15 s; got (seconds, epoch, primary) {waits}")


@pytest.mark.parametrize("length_mib", [2, 8])
def test_large_write_to_lossy_primary_exceeds_bound(length_mib):
    """K1034: the primary loses a quarter of its packets over 1,400 bytes on all of its links,
    during serial writes of `length_mib`. Control: it loses every packet."""
    cluster = start_cluster("--network-threads", "0", "--disk-latency", "2ms", "--controllers", "1",
                            "--log-size", "64MiB")
    run_program("ip", "link", "set", "lo", "mtu", 1500, "gso_max_segs", 1)
    network = Network(cluster)
    become_client("writer")
    probe = start_write_probe(create_serving_chunks(cluster, 1), 0, length_mib * MIB, 0.3)
    assert probe.wait_for_successes(3, 30)
    network.cut_links(cluster.get_primary(), network.names,
                      "" if IS_CONTROL else "meta length > 1400 numgen random mod 100 < 25")
    probe.wait_for_successes(5, 40)
    wait_s = probe.get_longest_wait_s()
    check_outcome(wait_s <= 15, f"expected each write within 15 s; one waited for {wait_s:.1f} s")


def test_lossy_writer_causes_handover():
    """K1051: the writer loses a quarter of its own packets over 1,400 bytes, during serial writes
    of 8 MiB. Control: it loses none."""
    cluster = start_cluster("--network-threads", "0", "--disk-latency", "2ms", "--controllers", "1",
                            "--log-size", "64MiB")
    run_program("ip", "link", "set", "lo", "mtu", 1500, "gso_max_segs", 1)
    network = Network(cluster)
    become_client("writer")
    probe = start_write_probe(create_serving_chunks(cluster, 1), 0, 8 * MIB, 0.3)
    assert probe.wait_for_successes(3, 30)
    epoch = cluster.get_epoch()
    if not IS_CONTROL:
        network.cut_links("writer", network.names, "meta length > 1400 numgen random mod 100 < 25")
    check_outcome(not poll_until(lambda: cluster.get_epoch() != epoch, 40),
                  f"expected no handover of a healthy primary; epoch {epoch} has ended")
