"""A promotion by pfsd_mount in a forked process, which has opened its own file."""

import ctypes
import errno
import os

from testbed.cluster import start_cluster
from testbed.file_daemon import PFS_RD, PFS_RDWR, load_libpfsd, mount_volume, start_file_daemon
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome

SETUP_FAILURE_STATUS = 255


def write_after_promotion(library):
    """Return the errno of the write, or 0."""
    descriptor = library.pfsd_open(b"/db/table", os.O_RDWR, 0)
    assert descriptor >= 0
    promote = library.pfsd_remount if IS_CONTROL else library.pfsd_mount
    assert promote(None, b"db", 1, PFS_RDWR) == 0
    assert library.pfsd_mkdir(b"/db/directory", 0o700) == 0
    return 0 if library.pfsd_pwrite(descriptor, b"new", 3, 0) == 3 else ctypes.get_errno()


def test_own_file_of_child_stays_read_only_after_its_mount():
    """K1460: a process mounts with PFS_RD and forks, as a daemon does. The child itself opens a
    file with O_RDWR, promotes the file daemon, and writes to that file.

    Trigger: it promotes with `pfsd_mount`. Control: with `pfsd_remount`."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    write_and_sync(start_mount(cluster, "writer")[0] / "table", b"old")
    socket_path, _ = start_file_daemon(cluster, "reader", "--read-only")
    library = load_libpfsd()
    assert mount_volume(library, socket_path, PFS_RD) == 0
    if (process_id := os.fork()) == 0:
        try:
            os._exit(write_after_promotion(library))
        finally:
            os._exit(SETUP_FAILURE_STATUS)
    error = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
    assert error in (0, errno.EROFS), f"the child's exit status is {error}"
    check_outcome(error == 0, "expected the child's own file to accept a write; got EROFS")
