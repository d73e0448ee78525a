"""On full disks, no checkpoint releases the records of discards that free nothing."""

import collections
import ctypes
import os

import pytest

from harness.tmpfs import shrink_to_used_size
from testbed.client import Queue, Volume, fill_range, library, try_open_writer
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.conditions import wait_for_empty_logs
from testbed.disks import list_free_mib, restart_on_disk
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.timing import poll_until
from testbed.units import BLOCK_SIZE, GIB, MIB

DATA_MIB, BATCH_SIZE = 400, 1024


def discard_blocks(writer, block_count, length):
    """Discard the first `length` bytes of each block. Return how many discards succeed."""
    queue = Queue()
    for first_index in range(0, block_count, BATCH_SIZE):
        for index in range(first_index, first_index + BATCH_SIZE):
            assert library.cleat_submit_discard(
                writer.handle, queue.handle, ctypes.c_uint64(index * BLOCK_SIZE),
                ctypes.c_uint64(length), None, None) == 0
        statuses = queue.collect_completions(BATCH_SIZE, 20)
        if statuses != ["ok"] * BATCH_SIZE:
            log_step("the discards give", collections.Counter(statuses))
            return first_index + statuses.count("ok")
    return block_count


def fill_disks_with_small_writes(writer):
    queue, data = Queue(), os.urandom(512)
    for first_index in range(0, 1 << 20, BATCH_SIZE):
        for index in range(first_index, first_index + BATCH_SIZE):
            assert writer.submit_write(queue, GIB + index * 2 * BLOCK_SIZE, data) == "ok"
        if queue.collect_completions(BATCH_SIZE, 20) != ["ok"] * BATCH_SIZE:
            return


@pytest.mark.parametrize("cause", ["own_writes", "other_file"])
def test_discards_block_snapshot_deletion(cause):
    """K1062: a snapshot has 400 MiB, and the disks fill up. Those blocks are discarded one by one,
    which frees nothing, so the snapshot is then deleted. With `own_writes` there is no fault, and
    each discard covers half a block, so only a later discard of all of them frees those blocks.
    Control: one discard covers them."""
    cluster = start_cluster("--controllers", "1", "--network-threads", "0", "--log-size", "16MiB")
    mount_points = [restart_on_disk(cluster, name, 520) for name in CHUNKSERVERS]
    cluster.wait_for_second_boot("chunkserver")
    cluster.create_volume()
    cluster.wait_until_healthy()
    writer = Volume(is_writer=True, timeout_s=10)
    fill_range(writer, DATA_MIB * MIB, MIB)
    cluster.run("snapshot", "create", "db", "nightly")
    wait_for_empty_logs(cluster)
    if cause == "own_writes":
        fill_disks_with_small_writes(writer)
        writer.close_volume()
        writer = Volume(is_writer=True, timeout_s=10)
    else:
        for mount_point in mount_points:
            shrink_to_used_size(mount_point)
    log_step("free MiB:", list_free_mib(mount_points))
    if IS_CONTROL:
        assert writer.discard_range(0, DATA_MIB * MIB) == "ok"
    else:
        length = BLOCK_SIZE // 2 if cause == "own_writes" else BLOCK_SIZE
        log_step("discards:", discard_blocks(writer, DATA_MIB * MIB // BLOCK_SIZE, length))
    cluster.run("snapshot", "delete", "db", "nightly")
    discard_status = "ok"
    if cause == "own_writes":
        # The handle retries its refused discards, and an overlapping one would wait for them.
        writer.close_volume()
        writer, open_status = try_open_writer()
        check_outcome(open_status == "ok", f"expected an open; got '{open_status}'")
        discard_status = writer.discard_range(0, DATA_MIB * MIB)
    has_space = poll_until(lambda: min(list_free_mib(mount_points)) >= 100, 60)
    last_discard_status = writer.discard_range(GIB, 9 * GIB)
    writer.close_volume()
    open_status = try_open_writer()[1]
    check_outcome(has_space and discard_status == last_discard_status == open_status == "ok",
                  f"""expected free space within 60 s of the deletion, a discard and an open; got
                  {list_free_mib(mount_points)} MiB, '{discard_status}', '{last_discard_status}'
                  and '{open_status}'.""")
