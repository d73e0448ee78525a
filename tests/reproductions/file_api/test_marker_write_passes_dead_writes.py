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
RENAME_SOURCE = """
import os, sys, threading, time
from ctypes import *
library = CDLL(sys.argv[1])
filesystem = c_void_p()
assert library.cleat_attach_filesystem(sys.argv[2].encode(), 1, byref(filesystem)) == 0
threading.Thread(target=library.cleat_rename_path, args=(filesystem, b"control", b"marker")).start()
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


@pytest.mark.parametrize("change", ["write", "truncate", "allocate", "rename", "unlink", "chmod",
                                    "create", "open-truncate"])
def test_marker_is_visible_after_writes_of_killed_process(change):
    """K1170: as above, but the reader polls `control` during its change, and reads `table` as soon
    as that is visible. Control: `control` is first opened again with O_CREAT."""
    library, socket_path, table, control, reader = start_limited_writer()
    source = os.open(reader / "table", os.O_RDONLY)
    function, *arguments = {
        "write": (library.pfsd_pwrite, control, b"idle", 4, 0),
        "truncate": (library.pfsd_ftruncate, control, 0),
        "allocate": (library.pfsd_fallocate, control, 0, 0, PAGE_BYTES),
        "rename": (library.pfsd_rename, b"/db/control", b"/db/marker"),
        "unlink": (library.pfsd_unlink, b"/db/control"),
        "chmod": (library.pfsd_chmod, b"/db/control", 0o600),
        "create": (library.pfsd_open, b"/db/marker", os.O_RDWR | os.O_CREAT, 0o644),
        "open-truncate": (library.pfsd_open, b"/db/control", os.O_RDWR | os.O_TRUNC, 0),
    }[change]
    process = start_python(WRITER_SOURCE, BUILD_DIRECTORY / "lib/libcleat.so", socket_path)
    assert process.wait() == -9
    if IS_CONTROL:
        assert library.pfsd_open(b"/db/control", os.O_RDWR | os.O_CREAT, 0o644) >= 0
    result = concurrent.futures.ThreadPoolExecutor().submit(function, *arguments)

    def is_change_visible():
        if change in ("rename", "create", "unlink"):
            return sorted(os.listdir(reader)) != ["control", "table"]
        if change == "chmod":
            return (reader / "control").stat().st_mode & 0o777 == 0o600
        return (reader / "control").read_bytes() != b"busy"

    assert poll_until(is_change_visible, 90)
    first_count = os.pread(source, FILE_BYTES, 0).count(b"n") // PAGE_BYTES
    assert result.result() >= 0
    assert library.pfsd_fsync(table) == 0
    final_count = os.pread(source, FILE_BYTES, 0).count(b"n") // PAGE_BYTES
    check_outcome(first_count == final_count, f"""expected no change once the marker is visible; the
                  file had {first_count} new pages then, and {final_count} later""")


def test_rename_of_killed_process_does_not_follow_later_call():
    """K1170: a process is killed while its rename waits for the writes of another dead process. The
    rename must not take effect after a later `access`. Control: no writes."""
    library, socket_path, table, _, _ = start_limited_writer()
    if not IS_CONTROL:
        process = start_python(WRITER_SOURCE, BUILD_DIRECTORY / "lib/libcleat.so", socket_path)
        assert process.wait() == -9
    process = start_python(RENAME_SOURCE, BUILD_DIRECTORY / "lib/libcleat.so", socket_path)
    assert process.wait() == -9
    first_result = library.pfsd_access(b"/db/control", os.F_OK)
    assert library.pfsd_fsync(table) == 0
    assert library.pfsd_mkdir(b"/db/directory", 0o755) == 0
    final_result = library.pfsd_access(b"/db/control", os.F_OK)
    check_outcome(first_result == final_result,
                  f"expected one result of access; got {first_result} and then {final_result}")
