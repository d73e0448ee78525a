"""The seal of a replica that has many uncommitted records in its known damage."""

import os
import signal
import time

from testbed.client import Queue, Volume, fill_range
from testbed.cluster import start_cluster
from testbed.conditions import wait_for_empty_logs, wait_for_idle_disks, wait_until_out_of_sync
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.store_files import TABLE_SIZE, find_image, write_file_range
from testbed.units import BLOCK_SIZE, GIB, MIB


def test_serial_record_reads_prevent_seal():
    """K255: 4 MiB are damaged on the primary while one member is down. The primary crashes while
    the client overwrites them in 1,024 requests. Its disk takes 10 ms. Control: the client writes
    elsewhere."""
    cluster = start_cluster("--controllers", "1", "--log-size", "32MiB")
    cluster.restart_as_children()
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, queue = Volume(is_writer=True), Queue()
    primary, (backup, stopped) = cluster.get_primary(), cluster.get_backups()
    fill_range(volume, 4 * MIB)
    wait_for_empty_logs(cluster)
    cluster.stop_node(stopped)
    wait_until_out_of_sync(cluster, stopped)
    wait_for_idle_disks(cluster)
    for name in (primary, backup):
        write_file_range(find_image(cluster, name), TABLE_SIZE, os.urandom(4 * MIB))
    Volume(timeout_s=1).read_range(0, 4 * MIB)
    for _ in range(4):  # These bursts widen the window of the client.
        for offset in range(GIB, GIB + 4 * MIB, BLOCK_SIZE):
            volume.submit_write(queue, offset, bytes(BLOCK_SIZE))
        queue.collect_completions(1024, 20)
    os.kill(cluster.get_pid(backup), signal.SIGSTOP)
    for offset in range(0, 4 * MIB, BLOCK_SIZE):
        volume.submit_write(queue, offset + (8 * MIB if IS_CONTROL else 0), bytes(BLOCK_SIZE))
    time.sleep(0.3)
    cluster.kill_node(primary)
    os.kill(cluster.get_pid(backup), signal.SIGCONT)
    cluster.set_node_option(primary, "injection.disk_latency", "10ms")
    cluster.start_child_node(primary)
    volume.set_timeout(35)
    start_time = time.monotonic()
    status = volume.write_range(GIB, bytes(BLOCK_SIZE))
    duration_s = time.monotonic() - start_time
    check_outcome(status == "ok" and duration_s < 15,
                  f"expected a write within 15 s; got '{status[:60]}' after {duration_s:.1f} s, in"
                  f" epoch {cluster.get_epoch()}")
