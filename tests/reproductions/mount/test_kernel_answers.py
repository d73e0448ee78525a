"""Calls on a mount whose answers differ from the manual's."""

import concurrent.futures
import errno
import fcntl
import os
import struct

import pytest

from testbed.cluster import start_cluster
from testbed.mounts import OWN_PID_NAMESPACE, create_file_system, start_mount
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.timing import poll_until


def test_reader_returns_former_working_directory():
    """K1073: the writer renames a reader's working directory, and creates another with its name.
    Control: the working directory is on the writer's mount."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    writer, _ = start_mount(cluster, "writer")
    path = writer if IS_CONTROL else start_mount(cluster, "reader", "--read-only")[0]
    (writer / "current").mkdir()
    os.chdir(path / "current")
    (writer / "current").rename(writer / "previous")
    (writer / "current").mkdir()
    try:
        result = os.getcwd()
    except OSError as error:
        result = errno.errorcode[error.errno]
    os.chdir("/")
    check_outcome(result in (str(path / "previous"), "ESTALE", "ENOENT"),
                  f"expected getcwd to give {path / 'previous'} or an error; got {result}")


def set_lock(descriptor, command, lock_type, offset):
    """Return the errno, or 0."""
    try:
        fcntl.fcntl(descriptor, command, struct.pack("hhqqi4x", lock_type, 0, offset, 1, 0))
    except OSError as error:
        return error.errno
    return 0


@pytest.mark.parametrize("caller", ["visible", "hidden"])
def test_open_file_description_lock_gives_false_deadlock(caller):
    """K1074: two open file descriptions each hold one byte and wait for the other's, and a third
    thread then releases both. With `hidden`, the mount has its own PID namespace. Control: the file
    is on tmpfs."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    directory, _ = start_mount(cluster, "writer",
                               launcher=OWN_PID_NAMESPACE if caller == "hidden" else ())
    path = (cluster.root if IS_CONTROL else directory) / "locks"
    descriptors = [os.open(path, os.O_RDWR | os.O_CREAT) for _ in range(2)]
    for offset, descriptor in enumerate(descriptors):
        assert set_lock(descriptor, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, offset) == 0
    pool = concurrent.futures.ThreadPoolExecutor()
    waits = [pool.submit(set_lock, descriptor, fcntl.F_OFD_SETLKW, fcntl.F_WRLCK, 1 - offset)
             for offset, descriptor in enumerate(descriptors)]
    poll_until(lambda: any(wait.done() for wait in waits), 30 if caller == "hidden" else 2)
    for offset, descriptor in enumerate(descriptors):
        assert set_lock(descriptor, fcntl.F_OFD_SETLK, fcntl.F_UNLCK, offset) == 0
    errors = [wait.result() for wait in waits]
    check_outcome(errors == [0, 0], f"expected both locks to be granted; got the errnos {errors}")
