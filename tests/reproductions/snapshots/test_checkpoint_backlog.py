"""Checkpoints that advance by only one snapshot for each interval of logged bytes."""

import ctypes
import threading
import time

from harness.prometheus import get_samples
from testbed.client import Volume, format_status, library, make_page
from testbed.cluster import start_cluster
from testbed.conditions import list_metrics_addresses, wait_for_empty_logs
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import start_thread
from testbed.timing import measure_call
from testbed.units import BLOCK_SIZE, MIB

SNAPSHOT_COUNT, KEPT_COUNT = 600, 4
MAX_READ_TIME_S = 2
TIMEOUT_US = ctypes.c_int64(30_000_000)


def change_snapshot(function, volume, name):
    status = format_status(function(volume.client, b"db", name.encode(), TIMEOUT_US))
    assert status == "ok", f"{function.__name__} of {name} gave {status}"


def start_commits(volume):
    """Write one page every 20 ms, so that no log is idle. Return the list of latencies, and an
    event that suspends the writes while it is clear."""
    latencies_s, running = [], threading.Event()

    def write_commits():
        while running.wait():
            latencies_s.append(measure_call(volume.write_checked, 0, make_page("commit"))[1])
            time.sleep(0.02)

    running.set()
    start_thread(write_commits)
    return latencies_s, running


def test_snapshot_read_replaces_primary():
    """K707: a volume gets 50 small writes each second, on disks that take 2 ms. It gets 600
    snapshots, of which the last 4 are kept. The newest is then read. Nothing fails. Control: the
    writer pauses before the last snapshot, so that the logs are idle and are checkpointed."""
    cluster = start_cluster("--controllers", "1", "--network-threads", "0", "--log-size", "512MiB",
                            "--disk-latency", "2ms")
    cluster.create_volume()
    cluster.wait_until_healthy()
    writer = Volume(is_writer=True, timeout_s=60)
    latencies_s, running = start_commits(writer)
    for index in range(SNAPSHOT_COUNT):
        time.sleep(0.02)
        change_snapshot(library.cleat_create_snapshot, writer, f"s{index}")
        if index >= KEPT_COUNT:
            change_snapshot(library.cleat_delete_snapshot, writer, f"s{index - KEPT_COUNT}")
    if IS_CONTROL:
        running.clear()
        wait_for_empty_logs(cluster)
        running.set()
    change_snapshot(library.cleat_create_snapshot, writer, "newest")
    log_step("MiB in the logs:", [get_samples(address)["cleat_log_used_bytes"] // MIB
                                  for address in list_metrics_addresses(cluster)])
    first_epoch, reader = cluster.get_epoch(), Volume("db@newest", timeout_s=60)
    latencies_s.clear()
    (status, _), read_time_s = measure_call(reader.read_range, 0, BLOCK_SIZE)
    failover_count = cluster.get_epoch() - first_epoch
    log_step(*(line for line in cluster.read_log("controller-1").splitlines()
               if "granting" in line))
    check_outcome(status == "ok" and read_time_s < MAX_READ_TIME_S and failover_count == 0,
                  f"expected a 4 KiB read within {MAX_READ_TIME_S} s and no failover; got "
                  f"'{status[:70]}' after {read_time_s:.1f} s, {failover_count} failovers, and a "
                  f"write of {max(latencies_s, default=0):.2f} s")
