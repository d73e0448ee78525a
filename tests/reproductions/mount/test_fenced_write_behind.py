"""Calls on a fenced mount that writes behind."""

import errno
import os

from testbed.cluster import get_group_id, start_cluster
from testbed.mounts import create_file_system, start_mount
from testbed.network import isolate_node
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import start_thread


def test_fenced_mount_accepts_writes():
    """K817: a writer is cut off, and a successor mounts. The old mount then gets fdatasync and
    three writes, which must fail or wait. Control: the cut starts only once it has given EIO."""
    def record_result(name, function, *arguments):
        try:
            function(*arguments)
            successful_calls.append(name)
        except OSError as error:
            assert error.errno == errno.EIO

    def make_calls():
        record_result("fdatasync", os.fdatasync, descriptor)
        for _ in range(3):
            record_result("write", os.write, descriptor, b"record")

    cluster = start_cluster()
    create_file_system(cluster)
    path, _ = start_mount(cluster, "writer", "--ignore-syncfs", launcher=[
        "setpriv", "--regid", get_group_id("writer"), "--keep-groups"])
    descriptor = os.open(path / "log", os.O_WRONLY | os.O_CREAT)
    successful_calls = []
    if IS_CONTROL:
        start_mount(cluster, "successor")
        record_result("stat", os.stat, path / "log")
    with isolate_node("writer"):
        if not IS_CONTROL:
            start_mount(cluster, "successor")
        start_thread(make_calls).join(3)
        observed_calls = list(successful_calls)
    check_outcome(not observed_calls,
                  f"expected no success after the successor's open; got {observed_calls}")
