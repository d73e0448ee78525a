"""The repetition of a bulk write without its payload, after a snapshot (the fix of K753)."""

import time

import pytest

from testbed.client import Queue, Volume
from testbed.cluster import start_cluster
from testbed.network import Network, become_client
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.timing import measure_call
from testbed.units import KIB, STALL_BOUND_S


@pytest.mark.parametrize("stride_kib, length_kib", [(0, 132), (1024, 1024)],
                         ids=["overlapping", "sequential"])
def test_relayed_write_repeats_without_payload_for_ever(stride_kib, length_kib):
    """K910: a writer that uses a relay submits 200 writes of over 128 KiB. Trigger: snapshots are
    taken while some wait at the primary, for an overlapping write or for log space. Control: the
    snapshots are of another volume."""
    cluster = start_cluster("--controllers", "1", "--log-size", "8MiB", "--disk-latency", "20ms")
    network = Network(cluster)
    cluster.create_volume()
    cluster.create_volume("other")
    cluster.wait_until_healthy()
    become_client("writer")
    writer = Volume(is_writer=True, timeout_s=90)
    writer.write_checked(0, b"direct")
    for _ in range(6):
        network.restore_links()
        primary = cluster.get_primary()
        network.cut_links("writer", [primary])
        writer.write_checked(0, b"relayed")
        time.sleep(3)
        if cluster.get_primary() == primary:
            break
    assert cluster.get_primary() == primary, "the writer uses no relay"
    queue, payload, write_count = Queue(), b"x" * length_kib * KIB, 200
    for index in range(write_count):
        assert writer.submit_write(queue, index * stride_kib * KIB, payload) == "ok"
    for index in range(5):
        time.sleep(0.2)
        cluster.run("snapshot", "create", "other" if IS_CONTROL else "db", f"snapshot-{index}")
    statuses, duration_s = measure_call(queue.collect_completions, write_count, 3 * STALL_BOUND_S)
    log_step(cluster.get_status_text())
    writer.set_timeout(2)
    log_step("one more write:", writer.write_range(0, b"later"))
    check_outcome(statuses == ["ok"] * write_count, f"""expected {write_count} writes; got
                  {statuses.count("ok")} after {duration_s:.0f} s""")
