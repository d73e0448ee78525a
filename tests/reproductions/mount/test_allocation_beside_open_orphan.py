"""Deleted files that a reader has open, beside an allocation that cannot succeed."""

import errno
import os
import time

import pytest

from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.units import GIB


def test_failed_allocation_keeps_readers_file_beside_writers_orphan():
    """K906: a reader has a small deleted file open. On a volume of 10 GiB, the writer has a file of
    6 GiB open, and fails to allocate another. Trigger: that open file is deleted, as a temporary
    file is. Control: it keeps its name."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    writer, _ = start_mount(cluster, "writer")
    reader, _ = start_mount(cluster, "reader", "--read-only")
    write_and_sync(writer / "table", b"rows")
    with (reader / "table").open("rb", buffering=0) as table, \
            (writer / "first").open("wb") as first, (writer / "second").open("wb") as second:
        os.posix_fallocate(first.fileno(), 0, 6 * GIB)
        (writer / "table").unlink()
        if not IS_CONTROL:
            (writer / "first").unlink()
        time.sleep(3)
        with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
            os.posix_fallocate(second.fileno(), 0, 6 * GIB)
        try:
            result = table.read(4)
        except OSError as error:
            result = error.strerror
    check_outcome(result == b"rows", f"expected the deleted file's contents; got {result!r}")
