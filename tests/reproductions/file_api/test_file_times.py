"""What pfsd_fsync makes durable, and when it fails."""

import ctypes
import errno
import os
import struct
import time

from testbed.cluster import start_cluster
from testbed.file_daemon import PFS_RD, PFS_RDWR, load_libpfsd, mount_volume, start_file_daemon
from testbed.mounts import create_file_system
from testbed.outcome import IS_CONTROL, check_outcome

STAT_BYTES = 144
MODIFICATION_TIME_OFFSET = 88


def test_fsync_makes_modification_time_durable():
    """K724: trigger: an overwrite and pfsd_fsync, after which a reader looks at the file, and the
    writer's daemon is killed. Control: the write also extends the file."""
    def get_modification_time():
        attributes = ctypes.create_string_buffer(STAT_BYTES)
        assert library.pfsd_stat(b"/db/table", attributes) == 0
        return struct.unpack_from("qq", attributes, MODIFICATION_TIME_OFFSET)

    cluster = start_cluster()
    create_file_system(cluster)
    library = load_libpfsd()
    writer_socket, writer = start_file_daemon(cluster, "writer")
    reader_socket, _ = start_file_daemon(cluster, "reader", "--read-only")
    assert mount_volume(library, writer_socket, PFS_RDWR) == 0
    descriptor = library.pfsd_open(b"/db/table", os.O_RDWR | os.O_CREAT, 0o600)
    assert library.pfsd_pwrite(descriptor, b"old", 3, 0) == 3
    time.sleep(2)
    data = b"newer" if IS_CONTROL else b"new"
    assert library.pfsd_pwrite(descriptor, data, len(data), 0) == len(data)
    assert library.pfsd_fsync(descriptor) == 0
    expected_time = get_modification_time()

    assert mount_volume(library, reader_socket, PFS_RD) == 0
    reader_time = get_modification_time()
    writer.kill()
    writer.wait()
    assert library.pfsd_remount(None, b"db", 1, PFS_RDWR) == 0
    successor_time = get_modification_time()
    check_outcome(expected_time == reader_time == successor_time, f"""
        expected the writer's modification time {expected_time} everywhere after pfsd_fsync; the
        reader has {reader_time}, and the next writer {successor_time}""")


def test_fsync_fails_on_fenced_daemon():
    """K724: another daemon fences an idle one, whose next call is pfsd_fsync. Control: that call is
    pfsd_pwrite."""
    cluster = start_cluster()
    create_file_system(cluster)
    library = load_libpfsd()
    socket_path, _ = start_file_daemon(cluster, "writer")
    assert mount_volume(library, socket_path, PFS_RDWR) == 0
    descriptor = library.pfsd_open(b"/db/table", os.O_RDWR | os.O_CREAT, 0o600)
    start_file_daemon(cluster, "successor")
    result = (library.pfsd_pwrite(descriptor, b"x", 1, 0) if IS_CONTROL
              else library.pfsd_fsync(descriptor))
    check_outcome((result, ctypes.get_errno()) == (-1, errno.EIO),
                  f"expected EIO; got {result} with errno {ctypes.get_errno()}")
