"""A pfsd_mount in one process changes the access of another process's mount."""

import ctypes
import errno
import os

from testbed.cluster import start_cluster
from testbed.file_daemon import PFS_RD, PFS_RDWR, load_libpfsd, mount_volume, start_file_daemon
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome


def test_read_only_mount_deletes_file_after_mount_of_child():
    """K1442: a process mounts a writer daemon with PFS_RD. Its child makes a mount of its own with
    PFS_RDWR, and exits. The parent, which has never asked for write access, deletes a file.

    Trigger: the child has the inherited mount. Control: it first calls `pfsd_umount`."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    write_and_sync(start_mount(cluster, "setup")[0] / "table", b"rows")
    socket_path, _ = start_file_daemon(cluster, "writer")
    library = load_libpfsd()
    assert mount_volume(library, socket_path, PFS_RD) == 0
    assert library.pfsd_unlink(b"/db/table") == -1 and ctypes.get_errno() == errno.EROFS
    if (pid := os.fork()) == 0:
        if IS_CONTROL:
            library.pfsd_umount(b"db")
        os._exit(mount_volume(library, socket_path, PFS_RDWR) != 0)
    assert os.waitpid(pid, 0)[1] == 0
    result = library.pfsd_unlink(b"/db/table")
    check_outcome(result == -1 and ctypes.get_errno() == errno.EROFS,
                  f"expected EROFS from pfsd_unlink on the PFS_RD mount; it returned {result}")
