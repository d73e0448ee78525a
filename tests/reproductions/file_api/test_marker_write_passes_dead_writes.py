"""A write to another file in the file daemon, after the death of a process with queued writes."""

import concurrent.futures
import os
import time

import pytest

from harness.command import BUILD_DIRECTORY
from testbed.cluster import start_cluster
from testbed.file_daemon import PFS_RDWR, load_libpfsd, mount_volume, start_file_daemon
from testbed.mounts import create_file_system, start_mount
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import start_python
from testbed.timing import poll_until

PAGE_BYTES, QUEUE_COUNT, QUEUE_DEPTH = 4096, 8, 128
FILE_BYTES = PAGE_BYTES * QUEUE_COUNT * QUEUE_DEPTH
WRITER_SOURCE = f"""
import os, sys, time
from ctypes import *
library = CDLL(sys.argv[1])
filesystem, file = c_void_p(), c_void_p()
assert library.cleat_attach_filesystem(sys.argv[2].encode(), 1, byref(filesystem)) == 0
assert library.cleat_open_file(filesystem, b"table", os.O_RDWR, 0, byref(file)) == 0
for queue_index in range({QUEUE_COUNT}):
    queue = c_void_p()
    assert library.cleat_create_file_queue(filesystem, {QUEUE_DEPTH}, byref(queue)) == 0
    for index in range({QUEUE_DEPTH}):
        offset = (queue_index * {QUEUE_DEPTH} + index) * {PAGE_BYTES}
        assert library.cleat_submit_file_write(file, queue, c_uint64(offset), b"n" * {PAGE_BYTES},
                                               c_size_t({PAGE_BYTES}), None) == 0
time.sleep(0.5)
os.kill(os.getpid(), 9)
"""


def start_limited_writer():
    """Return the library, the socket, the descriptors of both files, and a reader's directory."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    socket_path, _ = start_file_daemon(cluster, "writer")
    library = load_libpfsd()
    assert mount_volume(library, socket_path, PFS_RDWR) == 0
    table = library.pfsd_open(b"/db/table", os.O_RDWR | os.O_CREAT, 0o644)
    control = library.pfsd_open(b"/db/control", os.O_RDWR | os.O_CREAT, 0o644)
    assert library.pfsd_pwrite(table, b"o" * FILE_BYTES, FILE_BYTES, 0) == FILE_BYTES
    assert library.pfsd_pwrite(control, b"busy", 4, 0) == 4
    reader, _ = start_mount(cluster, "reader", "--read-only")
    cluster.run("volume", "limit", "db", "--iops", 100)
    time.sleep(3)
    return library, socket_path, table, control, reader


def test_marker_write_follows_writes_of_killed_process():
    """K1071: a process is killed with queued overwrites of `table`, on a volume with an IOPS limit.
    Another then overwrites and syncs `control`, and a reader reads `table` twice.
    Control: `control` is opened again with O_CREAT before that write."""
    library, socket_path, table, control, reader = start_limited_writer()
    process = start_python(WRITER_SOURCE, BUILD_DIRECTORY / "lib/libcleat.so", socket_path)
    assert process.wait() == -9
    if IS_CONTROL:
        control = library.pfsd_open(b"/db/control", os.O_RDWR | os.O_CREAT, 0o644)
    assert library.pfsd_pwrite(control, b"idle", 4, 0) == 4
    assert library.pfsd_fsync(control) == 0
    assert (reader / "control").read_bytes() == b"idle"
    source = os.open(reader / "table", os.O_RDONLY)
    first_count = os.pread(source, FILE_BYTES, 0).count(b"n") // PAGE_BYTES
    assert library.pfsd_fsync(table) == 0
    final_count = os.pread(source, FILE_BYTES, 0).count(b"n") // PAGE_BYTES
    check_outcome(first_count == final_count, f"""expected no change after the marker's write; the
                  file had {first_count} new pages then, and {final_count} later""")


@pytest.mark.parametrize("change", ["write", "truncate", "allocate", "rename"])
def test_marker_is_visible_after_writes_of_killed_process(change):
    """K1170: as above, but the reader polls `control` during its change, and reads `table` as soon
    as that is visible. Control: `control` is first opened again with O_CREAT."""
    library, socket_path, table, control, reader = start_limited_writer()
    source = os.open(reader / "table", os.O_RDONLY)
    function, *arguments = {
        "write": (library.pfsd_pwrite, control, b"idle", 4, 0),
        "truncate": (library.pfsd_ftruncate, control, 0),
        "allocate": (library.pfsd_fallocate, control, 0, 0, PAGE_BYTES),
        "rename": (library.pfsd_rename, b"/db/control", b"/db/renamed"),
    }[change]
    process = start_python(WRITER_SOURCE, BUILD_DIRECTORY / "lib/libcleat.so", socket_path)
    assert process.wait() == -9
    if IS_CONTROL:
        assert library.pfsd_open(b"/db/control", os.O_RDWR | os.O_CREAT, 0o644) >= 0
    result = concurrent.futures.ThreadPoolExecutor().submit(function, *arguments)

    def is_change_visible():
        if change == "rename":
            return (reader / "renamed").exists()
        return (reader / "control").read_bytes() != b"busy"

    assert poll_until(is_change_visible, 90)
    first_count = os.pread(source, FILE_BYTES, 0).count(b"n") // PAGE_BYTES
    assert result.result() >= 0
    assert library.pfsd_fsync(table) == 0
    final_count = os.pread(source, FILE_BYTES, 0).count(b"n") // PAGE_BYTES
    check_outcome(first_count == final_count, f"""expected no change once the marker is visible; the
                  file had {first_count} new pages then, and {final_count} later""")
