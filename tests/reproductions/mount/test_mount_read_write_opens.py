"""Readers that have a file open with O_RDWR."""

import os
import time

from testbed.cluster import get_group_id, start_cluster
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.network import filter_packets
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import start_thread


def test_waiting_calls_get_erofs_after_reader_partition():
    """K724: a reader with a file open with O_RDWR is cut off for 36 s, while the writer runs. Calls
    that change nothing start during the partition. Control: the partition lasts 20 s."""
    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer", "--ignore-syncfs")
    write_and_sync(writer_path / "table", b"rows")
    group_id = get_group_id("reader")
    path, _ = start_mount(cluster, "reader", "--read-only",
                          launcher=["setpriv", "--regid", group_id, "--clear-groups"])
    descriptor = os.open(path / "table", os.O_RDWR)
    calls = {"lseek": lambda: os.lseek(descriptor, 0, os.SEEK_END),
             "stat": lambda: os.stat(path / "table").st_size,
             "pread": lambda: len(os.pread(descriptor, 16, 0))}
    results = {}

    def run_call(name):
        try:
            results[name] = calls[name]()
        except OSError as error:
            results[name] = error.strerror

    with filter_packets("isolation", f"meta skgid {group_id}"):
        threads = [start_thread(run_call, name) for name in calls]
        time.sleep(20 if IS_CONTROL else 36)
    for thread in threads:
        thread.join(60)
    check_outcome(results == dict.fromkeys(calls, 4), f"expected 4 from each call; got {results}")
