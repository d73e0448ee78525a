"""Waits for a file lock that a signal interrupts."""

import pytest

from harness.command import run_program
from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import get_program


@pytest.mark.parametrize("method", ["fcntl", "flock"])
def test_interrupted_lock_wait_keeps_lock(method):
    """K816: SIGALRM interrupts a wait for a lock just as its holder releases it. Control: the file
    is on a local file system."""
    cluster = start_cluster()
    create_file_system(cluster)
    directory = cluster.root if IS_CONTROL else start_mount(cluster, "writer")[0]
    leak_count, interrupt_count = map(
        int, run_program(get_program("interrupt_lock_waits"),
                         directory / "lock", 10, method).stdout.split())
    assert interrupt_count > 100, f"only {interrupt_count} waits were interrupted"
    check_outcome(leak_count == 0, f"expected no lock after EINTR; the caller held it after "
                  f"{leak_count} of {interrupt_count} such results")
