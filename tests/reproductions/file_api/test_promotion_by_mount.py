"""A promotion by a second pfsd_mount, with open files."""

import ctypes
import errno
import os

from testbed.cluster import start_cluster
from testbed.file_daemon import PFS_RD, PFS_RDWR, load_libpfsd, mount_volume, start_file_daemon
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome


def test_open_file_stays_read_only_after_promotion_by_mount():
    """K1341: a process mounts with PFS_RD, opens a file with O_RDWR, and promotes its daemon.

    Trigger: it promotes with `pfsd_mount`. Control: with `pfsd_remount`."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    writer, _ = start_mount(cluster, "writer")
    write_and_sync(writer / "table", b"old")
    socket_path, _ = start_file_daemon(cluster, "reader", "--read-only")
    library = load_libpfsd()
    assert mount_volume(library, socket_path, PFS_RD) == 0
    descriptor = library.pfsd_open(b"/db/table", os.O_RDWR, 0)
    assert descriptor >= 0
    promote = library.pfsd_remount if IS_CONTROL else library.pfsd_mount
    assert promote(None, b"db", 1, PFS_RDWR) == 0
    assert library.pfsd_mkdir(b"/db/directory", 0o700) == 0
    result = library.pfsd_pwrite(descriptor, b"new", 3, 0)
    check_outcome(result == 3, f"""expected the open file to accept a write of 3 bytes; got {result}
                  with errno {errno.errorcode.get(ctypes.get_errno())}""")
