"""Handovers around two failed links."""

import time

from testbed.client import write_in_parallel
from testbed.cluster import start_cluster
from testbed.loads import create_serving_chunks, start_write_probe
from testbed.network import Network, become_client
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.timing import poll_until
from testbed.units import CHUNK_SIZE, MIB, STALL_BOUND_S


def test_two_failed_links_alternate_primaries():
    """K212: while the balancer moves a replica, the link between the two members that stay fails,
    and so does that between the learner and the member that it replaces. Control: only the
    first."""
    cluster = start_cluster("--chunkservers", 4, "--log-size", "16MiB", "--copy-rate", "1MiB",
                            "--balance-interval", "1s")
    network, replaced, learner = Network(cluster), "chunkserver-1", "chunkserver-4"  # One rack.
    cluster.run("node", "drain", learner)
    become_client("writer")
    volume = create_serving_chunks(cluster, 2)
    for base in (0, CHUNK_SIZE):
        write_in_parallel(volume, range(base, base + 32 * MIB, MIB), MIB, thread_count=1)
    cluster.run("node", "drain", learner, "--cancel")
    assert poll_until(lambda: any(chunk["learners"] for chunk in cluster.list_chunks()))
    index = next(chunk["index"] for chunk in cluster.list_chunks() if chunk["learners"])
    probe = start_write_probe(volume, index * CHUNK_SIZE)
    network.cut_links("chunkserver-2", ["chunkserver-3"])
    network.cut_links(learner, [] if IS_CONTROL else [replaced])
    time.sleep(4)
    first_epoch, first_count = cluster.list_chunks()[index]["epoch"], probe.success_count
    time.sleep(20)
    chunk = cluster.list_chunks()[index]
    epoch_count, write_count = chunk["epoch"] - first_epoch, probe.success_count - first_count
    wait_s = probe.get_longest_wait_s()
    check_outcome(epoch_count < 5 and write_count > 0 and wait_s <= STALL_BOUND_S,
                  f"expected a stable primary that serves; got {epoch_count} epochs and"
                  f" {write_count} writes in 20 s, and a wait of {wait_s:.1f} s; {chunk}")
