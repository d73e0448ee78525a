"""Requests to a chunk that serves beside a blocked partial replica (V4)."""

import os
import time

from test_blocked_copies import create_blocked_replica, write_past_log
from testbed.client import Queue
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.store_files import find_image, wait_for_checkpoint, write_file_range
from testbed.timing import poll_until
from testbed.units import BLOCK_SIZE, GIB, KIB, MIB


def test_write_on_blocked_replica_is_lost():
    """K252: the primary and the partial member acknowledge a write. Its table sector is then zeroed
    on the primary, and the third member is gone. The operator follows the runbook for the earlier
    damage. Control: no earlier damage, so that the partial member has completed its copy."""
    cluster, volume, _, partial, outdated = create_blocked_replica()
    primary, offset, expected = cluster.get_primary(), 3 * GIB, os.urandom(256 * KIB)
    volume.write_checked(offset, expected)
    write_past_log(volume, 2 * GIB)
    wait_for_checkpoint(cluster, offset, expected, [primary])
    cluster.stop_node(primary)
    write_file_range(find_image(cluster, primary), offset // (2 * MIB) * BLOCK_SIZE, bytes(512))
    cluster.start_child_node(primary)
    time.sleep(3)
    if not IS_CONTROL:
        cluster.run("node", "remove", outdated, "--no-wait")
    volume.write_checked(0, bytes(256 * KIB))
    poll_until(lambda: volume.read_range(offset, len(expected))[0] == "ok", 25, 1)
    status, data = volume.read_range(offset, len(expected))
    check_outcome(data == expected, f"expected the write that the running {partial} has logged;"
                                    f" got '{status[:90]}'. {cluster.get_status_text()}")


def test_waiting_partial_write_blocks_chunk():
    """K253: one write of 512 bytes goes into the damaged block, and 15,000 writes of other blocks
    follow. Control: no damage."""
    cluster, volume, _, _, _ = create_blocked_replica()
    queue, epoch, completed_count = Queue(), cluster.get_epoch(), 0
    volume.submit_write(Queue(), 0, bytes(512))
    while completed_count < 15000:
        for index in range(100):
            volume.submit_write(queue, 3 * GIB + index * BLOCK_SIZE, bytes(BLOCK_SIZE))
        statuses = queue.collect_completions(100, 16)
        completed_count += statuses.count("ok")
        if statuses != ["ok"] * 100:
            break
    log_step("failovers:", cluster.get_epoch() - epoch)
    assert completed_count >= 8191, f"only {completed_count} writes within the window of 8192"
    check_outcome(completed_count == 15000,
                  f"expected 15000 writes of intact blocks; got {completed_count}")
