"""A snapshot's first read, and a clone, wait for a checkpoint that can take many seconds."""

import contextlib
import os
import random
import signal
import threading
import time

from testbed.client import Queue, Volume, fill_range
from testbed.cluster import start_cluster
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.units import MIB


@contextlib.contextmanager
def run_small_writes(writer, queue_depth):
    """Keep `queue_depth` unaligned writes of 4 KiB in flight."""
    stopping, data, queue = threading.Event(), os.urandom(4096), Queue()

    def submit_writes():
        free_count = queue_depth
        while not stopping.is_set():
            for _ in range(free_count):
                writer.submit_write(queue, random.randrange(16384) * 4096 + 512, data)
            free_count = len(queue.poll_completions(1))

    thread = threading.Thread(target=submit_writes)
    thread.start()
    try:
        yield
    finally:
        stopping.set()
        thread.join()


def start_busy_cluster():
    cluster = start_cluster("--controllers", "1", "--log-size", "256MiB", "--disk-latency", "40ms")
    cluster.create_volume()
    writer = Volume(is_writer=True, timeout_s=60)
    fill_range(writer, 64 * MIB)
    return cluster, writer


def test_first_read_of_snapshot_replaces_primary():
    """K803: Under small writes on disks of 40 ms, a snapshot is read right after its creation. That
    is tried up to four times, several checkpoints apart. Control: the volume itself is read."""
    cluster, writer = start_busy_cluster()
    epoch = cluster.get_epoch()
    with run_small_writes(writer, 256):
        for index in range(1, 5):
            time.sleep(15)
            cluster.run("snapshot", "create", "db", f"snapshot-{index}")
            reader = Volume("db" if IS_CONTROL else f"db@snapshot-{index}", timeout_s=40)
            start_time = time.monotonic()
            status, _ = reader.read_range(0, 4096)
            duration_s = time.monotonic() - start_time
            assert status == "ok", status
            if failover_count := cluster.get_epoch() - epoch:
                break
    check_outcome(failover_count == 0, f"""expected no failover; read {index} took
                  {duration_s:.1f} s and caused {failover_count}""")


def test_clone_of_busy_volume_is_copied():
    """K804: A volume is cloned under small writes, with all nodes up. The disk of one backup takes
    300 ms. Control: it takes 1 ms, like the others."""
    cluster = start_cluster("--controllers", "1", "--log-size", "256MiB", "--disk-latency", "1ms")
    cluster.create_volume()
    writer = Volume(is_writer=True, timeout_s=60)
    fill_range(writer, 64 * MIB)
    backup = cluster.get_backups()[0]
    if not IS_CONTROL:
        cluster.set_node_option(backup, "injection.disk_latency", "300ms")
        cluster.signal_node(backup, signal.SIGUSR2)
    with run_small_writes(writer, 4):
        time.sleep(8)
        cluster.run("snapshot", "create", "db", "first")
        log_step("in sync before the clone:", cluster.list_chunks()[0]["in_sync"])
        cluster.run("volume", "clone", "db@first", "clone")
    cluster.wait_until_healthy(120)
    clone_volume_id = cluster.wait_for_field("volume_id", "volume", "info", "clone")
    allocated_mib = sum(path.stat().st_blocks * 512 for path in cluster.get_data_directory(
        backup).glob(f"*-{clone_volume_id}.*.image")) // MIB
    check_outcome(allocated_mib == 0, f"""expected an unwritten clone to take no space; it has
                  {allocated_mib} MiB of its own on {backup}""")
