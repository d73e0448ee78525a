"""The stall bound on nodes with tens of thousands of replicas."""

import time

from testbed.client import Volume
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.loads import start_write_probe
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import start_python
from testbed.timing import poll_until
from testbed.units import CHUNK_SIZE

DYING_WRITER = """
import os, sys
from testbed.client import Volume
Volume(sys.argv[1], is_writer=True, open_timeout_s=60)
os._exit(0)
"""


def test_waiting_merges_starve_other_volume():
    """K649: the writers of 15 volumes of 40 TiB have died. All three chunkservers crash, and two
    return, so those volumes wait for the third. A small volume has a running writer as its witness.
    Control: there is one large volume."""
    cluster = start_cluster("--log-size", "256MiB", "--disk-latency", "1ms")
    names = [cluster.create_volume(f"large{index}", "40TiB")
             for index in range(1 if IS_CONTROL else 15)]
    cluster.create_volume(size="60GiB")
    cluster.wait_until_healthy()
    for name in names:
        assert start_python(DYING_WRITER, name).wait() == 0
    writer = Volume(is_writer=True, timeout_s=200)
    probes = [start_write_probe(writer, index * CHUNK_SIZE, interval_s=0.03) for index in range(6)]
    time.sleep(2)
    cluster.wait_until_healthy()
    cluster.kill_nodes(CHUNKSERVERS)
    for name in CHUNKSERVERS[1:]:
        cluster.start_child_node(name)
    start_time = time.monotonic()
    poll_until(lambda: min(probe.success_time for probe in probes) > start_time + 1, 100)
    wait_s = max(probe.get_longest_wait_s() for probe in probes)
    check_outcome(wait_s <= 15,
                  f"expected each write of the small volume within 15 s; one took {wait_s:.1f} s")
