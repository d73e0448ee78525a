"""Replica state that fills a small log."""

import random

import pytest

from testbed.client import Queue, Volume, try_open_writer
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.timing import poll_until
from testbed.units import CHUNK_SIZE, KIB, STALL_BOUND_S

SECTOR_SIZE = 512


def start_small_log_cluster():
    return start_cluster("--controllers", "1", "--network-threads", "0", "--log-size", "1MiB")


def write_bursts(volume, chunk_indexes, other_index=None, overlap_count=1000):
    """Each burst begins with overlapping writes, which keep the IDs of the rest in the request
    table. A random half of the rest goes to the chunk `other_index`, if there is one."""
    queue, data, generator = Queue(), b"x" * SECTOR_SIZE, random.Random(1)
    sectors = [0] * overlap_count + list(range(1, 8001 - overlap_count))
    for index in chunk_indexes:
        for sector in sectors:
            is_other = sector and other_index is not None and generator.random() < 0.5
            offset = (other_index if is_other else index) * CHUNK_SIZE + sector * SECTOR_SIZE
            assert volume.submit_write(queue, offset, data) == "ok"
        statuses = queue.collect_completions(len(sectors), 120)
        check_outcome(statuses == ["ok"] * len(sectors),
                      f"expected {len(sectors)} writes to chunk {index}; got {set(statuses)}")
        if IS_CONTROL:
            volume.write_checked(index * CHUNK_SIZE, data)
    volume.close_volume()


@pytest.mark.parametrize("variant", ["consecutive", "interleaved"])
def test_request_tables_fill_log(variant):
    """K219: each chunk of one volume gets a burst, with consecutive request IDs or not. Another
    volume then gets the largest write. Control: one more write follows each burst."""
    chunk_count = 5 if variant == "consecutive" else 64
    cluster = start_small_log_cluster()
    cluster.create_volume("bursts", "50GiB" if variant == "consecutive" else "3900GiB")
    cluster.create_volume()
    cluster.wait_until_healthy()
    write_bursts(Volume("bursts", is_writer=True, timeout_s=120), range(chunk_count),
                 None if variant == "consecutive" else chunk_count)
    status = Volume(is_writer=True, timeout_s=STALL_BOUND_S).write_range(0, bytes(256 * KIB))
    check_outcome(status == "ok", f"expected a write on an idle cluster; got '{status[:70]}'")


def test_snapshots_exceed_small_logs():
    """K219: the backups of 20 chunks have far smaller logs than their primary. Each chunk gets a
    burst, and all chunkservers restart. Control: one more write follows each burst."""
    cluster, large_node = start_small_log_cluster(), CHUNKSERVERS[0]
    cluster.stop_node(large_node)
    cluster.replace_disk(large_node)
    cluster.set_node_option(large_node, "log_size", "64MiB")
    cluster.start_node(large_node)
    cluster.wait_until_healthy()
    cluster.create_volume(size="600GiB")
    cluster.wait_until_healthy()
    indexes = [chunk["index"] for chunk in cluster.list_chunks() if chunk["primary"] == large_node]
    assert len(indexes) >= 15, indexes
    write_bursts(Volume(is_writer=True, timeout_s=30), indexes[:20], overlap_count=300)
    cluster.stop_nodes(CHUNKSERVERS)
    cluster.try_start_nodes(CHUNKSERVERS)
    status = try_open_writer()[1]
    check_outcome(status == "ok" and poll_until(cluster.is_healthy, 30, 1),
                  f"expected a healthy volume; got '{status[:70]}', {cluster.get_status_text()}")
