"""Records of unavailable chunks that hold the log space of the other chunks."""

import os
import time

import pytest

from testbed.client import Queue, Volume
from testbed.cluster import start_cluster
from testbed.conditions import wait_for_empty_logs
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import pause_processes
from testbed.timing import measure_call
from testbed.units import CHUNK_SIZE, MIB, PAGE_SIZE


@pytest.mark.parametrize("log_mib", [16, 128])
def test_unavailable_chunks_hold_log(log_mib):
    """K226: two of six chunkservers fail while a large write is in flight at each of two others.
    Another volume then writes to a chunk that has its quorum. Control: no write is in flight."""
    cluster = start_cluster("--controllers", "1", "--network-threads", "0", "--chunkservers", "6",
                            "--racks", "6", "--log-size", f"{log_mib}MiB")
    cluster.create_volume("bulk", "1000GiB")
    cluster.create_volume(size="1000GiB")
    cluster.wait_until_healthy()
    indexes_by_backups = {}
    for chunk in cluster.list_chunks("bulk"):
        backups = frozenset(chunk["replicas"]) - {chunk["primary"]}
        indexes_by_backups.setdefault(backups, {})[chunk["primary"]] = chunk["index"]
    index, failed_nodes, bulk_indexes = next(
        (chunk["index"], backups, [indexes[name] for name in survivors])
        for backups, indexes in indexes_by_backups.items() for chunk in cluster.list_chunks()
        if len(survivors := set(chunk["replicas"]) - backups) == 2 and survivors <= indexes.keys())
    bulk_volume, volume = Volume("bulk", is_writer=True), Volume(is_writer=True, timeout_s=40)
    queue, data = Queue(), os.urandom(log_mib * MIB // 4)
    for bulk_index in bulk_indexes:
        bulk_volume.write_checked(bulk_index * CHUNK_SIZE, data)
    wait_for_empty_logs(cluster)
    pause_processes([cluster.get_pid(name) for name in failed_nodes])
    for bulk_index in [] if IS_CONTROL else bulk_indexes:
        assert bulk_volume.submit_write(queue, bulk_index * CHUNK_SIZE, data) == "ok"
    time.sleep(1)
    cluster.kill_nodes(failed_nodes)
    bulk_volume.close_volume()
    for length in (PAGE_SIZE, len(data) // 2, len(data)):
        first_epoch = cluster.list_chunks()[index]["epoch"]
        status, stall_s = measure_call(volume.write_range, index * CHUNK_SIZE, data[:length])
        epoch_count = cluster.list_chunks()[index]["epoch"] - first_epoch
        check_outcome(status == "ok" and stall_s <= 15,
                      f"expected a write of {length} bytes to a chunk with two running members"
                      f" within 15 s; got '{status[:7]}' after {stall_s:.1f} s and"
                      f" {epoch_count} new epochs")
