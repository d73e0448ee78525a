"""A reader whose reload of a file's mode has failed once."""

import os

import pytest

from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import start_thread


def try_call(function, *arguments):
    try:
        function(*arguments)
        return "ok"
    except OSError as error:
        return error.strerror


@pytest.mark.parametrize("has_refused_truncation", [False, True])
def test_reader_recovers_after_failed_seek(has_refused_truncation):
    """K1020: a reader has a file open with O_RDWR, and the writer changes its mode. While the mount
    point's parent has another name, one SEEK_END gets ESTALE and is not repeated. The parent then
    has its name again. With a refused truncation, the file is also closed. Control: no SEEK_END."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    writer, _ = start_mount(cluster, "writer")
    write_and_sync(writer / "table", b"page")
    reader, _ = start_mount(cluster, "parent/reader", "--read-only")
    descriptor = os.open(reader / "table", os.O_RDWR)
    if has_refused_truncation:
        assert try_call(os.ftruncate, descriptor, 0) != "ok"
    reader.parent.rename(cluster.root / "renamed")
    (writer / "table").chmod(0o640)
    if not IS_CONTROL:
        start_thread(lambda: print(try_call(os.lseek, descriptor, 0, os.SEEK_END))).join()
    (cluster.root / "renamed").rename(reader.parent)
    if has_refused_truncation:
        os.close(descriptor)
    results = (try_call(os.stat, reader / "table"), try_call((reader / "table").read_bytes))
    check_outcome(results == ("ok", "ok"), f"expected stat and open to succeed; got {results}")
