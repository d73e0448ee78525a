"""Deleted files that a reader has open."""

import errno
import os
import subprocess
import time

import pytest

from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.units import GIB


def try_read(descriptor):
    try:
        return os.pread(descriptor, 16, 0)
    except OSError as error:
        return errno.errorcode[error.errno]


@pytest.mark.parametrize("is_resized", [False, True])
def test_allocation_on_empty_volume_frees_open_file(is_resized):
    """K812: a reader has a deleted file open on an empty volume of 10 GiB. The writer's fallocate
    of 12 GiB is refused, or succeeds after a resize to 40 GiB. Control: it has 8 GiB."""
    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer")
    write_and_sync(writer_path / "table", b"rows")
    reader_path, _ = start_mount(cluster, "reader", "--read-only")
    descriptor = os.open(reader_path / "table", os.O_RDONLY)
    (writer_path / "table").unlink()
    time.sleep(4)
    assert try_read(descriptor) == b"rows"
    if is_resized:
        cluster.run("volume", "resize", "db", "--size", "40GiB")
    length = (8 if IS_CONTROL else 12) * GIB
    allocation = subprocess.run(["fallocate", "--length", str(length), writer_path / "other"])
    assert (allocation.returncode == 0) == (IS_CONTROL or is_resized)
    time.sleep(1)
    result, usage = try_read(descriptor), os.statvfs(writer_path)
    check_outcome(result == b"rows", f"expected b'rows' from the reader's open file; got {result} "
                  f"with {usage.f_bavail * usage.f_frsize / GIB:.1f} GiB free")
