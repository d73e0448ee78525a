"""Writes after an append has failed on a full file system."""

import errno
import os

import pytest

from testbed.aio import AioContext
from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.timing import poll_until
from testbed.units import MIB


@pytest.mark.parametrize("is_direct", [True, False])
def test_unrelated_write_gets_old_error(is_direct):
    """K294: An append fails with ENOSPC, space is freed, and the thread writes the next range with
    AIO. Control: it writes one block further."""
    cluster = start_cluster()
    create_file_system(cluster)
    path, _ = start_mount(cluster, "writer")
    write_and_sync(path / "data", b"")
    usage = os.statvfs(path)
    with (path / "filler").open("wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, usage.f_bavail * usage.f_frsize)
    descriptor = os.open(path / "data", os.O_WRONLY | (os.O_DIRECT if is_direct else 0))
    record = b"x" * (MIB // 4)
    with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
        os.pwrite(descriptor, record, 0)
    os.truncate(path / "filler", 0)
    assert poll_until(lambda: os.statvfs(path).f_bavail > usage.f_bavail // 2, 60)
    write_and_sync(path / "other", record)
    context, results = AioContext(), []
    for index in range(1, 21):
        context.submit_writes(descriptor, (record, index * len(record) + 4096 * IS_CONTROL))
        try:
            results.append(context.wait_for_result())
        except OSError as error:
            results.append(errno.errorcode[error.errno])
    usage = os.statvfs(path)
    check_outcome(results == [len(record)] * 20, "expected 20 writes with "
                  f"{usage.f_bavail * usage.f_frsize // MIB} MiB free; got {results}")
