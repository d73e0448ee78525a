"""A promotion whose caller has been killed."""

import ctypes
import os
import signal
import time

from testbed.cluster import get_group_id, start_cluster
from testbed.file_daemon import PFS_RD, PFS_RDWR, load_libpfsd, mount_volume, start_file_daemon
from testbed.mounts import create_file_system
from testbed.network import isolate_node
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import run_in_child

# Longer than the timeout of a volume's open.
PARTITION_DURATION_S = 40
OBSERVATION_DURATION_S = 30


def test_promotion_of_killed_process_fences_no_later_writer():
    """K669: trigger: a read-only node is cut off, its database calls pfsd_remount and is killed,
    and another node is promoted. The partition ends 40 s later. Control: the killed process has
    called pfsd_mount_growfs instead, which waits likewise."""
    cluster = start_cluster()
    create_file_system(cluster)
    library = load_libpfsd()
    os.setgid(get_group_id("isolated"))
    isolated_socket, isolated_daemon = start_file_daemon(cluster, "isolated", "--read-only")
    os.setgid(0)
    successor_socket, _ = start_file_daemon(cluster, "successor", "--read-only")
    assert mount_volume(library, isolated_socket, PFS_RD) == 0

    with isolate_node("isolated"):
        pid = (run_in_child(library.pfsd_mount_growfs, b"db") if IS_CONTROL
               else run_in_child(library.pfsd_remount, None, b"db", 1, PFS_RDWR))
        time.sleep(2)
        os.kill(pid, signal.SIGKILL)
        assert os.WIFSIGNALED(os.waitpid(pid, 0)[1])
        assert library.pfsd_umount(b"db") == 0
        assert mount_volume(library, successor_socket, PFS_RDWR) == 0
        descriptor = library.pfsd_creat(b"/db/log", 0o600)

        def write_until_failure(duration_s):
            """Return the errno of the first failed write, or 0."""
            deadline = time.monotonic() + duration_s
            while time.monotonic() < deadline:
                if library.pfsd_write(descriptor, b"commit", 6) != 6:
                    return ctypes.get_errno()
                time.sleep(0.05)
            return 0

        assert write_until_failure(PARTITION_DURATION_S) == 0
    log_step("the partition has ended")
    error_number = write_until_failure(OBSERVATION_DURATION_S)
    time.sleep(1)
    check_outcome(error_number == 0, f"""
        expected the successor, which was promoted after the process's death, to remain the writer;
        its last write gave errno {error_number}, and the isolated daemon's log ends with:
        {isolated_daemon.get_last_log_line()}""")
