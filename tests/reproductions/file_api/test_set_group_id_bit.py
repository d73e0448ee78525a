"""The set-group-ID bit of libpfsd's calls, for a user other than root."""

import os
import stat

from testbed.cluster import start_cluster
from testbed.file_daemon import PFS_RDWR, load_libpfsd, mount_volume, start_file_daemon
from testbed.mounts import create_file_system, start_mount
from testbed.outcome import IS_CONTROL, check_outcome

NOBODY_ID = 65534
SHARED_GROUP_ID = 777
FOREIGN_GROUP_ID = 778


def test_chmod_ignores_supplementary_groups():
    """K1078: the owner of two directories sets their modes to 2770, and creates files with that
    mode. The group of one directory is a supplementary group of the owner, and the owner is not in
    that of the other. Control: the first is the owner's primary group, and nothing is created."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    writer, _ = start_mount(cluster, "writer")
    for name, group_id in [("shared", NOBODY_ID if IS_CONTROL else SHARED_GROUP_ID),
                           ("foreign", FOREIGN_GROUP_ID)]:
        (writer / name).mkdir()
        os.chown(writer / name, NOBODY_ID, group_id)
    (writer / "foreign").chmod(0o2700)
    created_modes = {} if IS_CONTROL else {"shared/file": 0o2770, "foreign/file": 0o770}
    socket_path, _ = start_file_daemon(cluster, "daemon", "--socket-group", "nogroup")
    library = load_libpfsd()
    pid = os.fork()
    if pid == 0:
        os.umask(0)
        os.setgroups([SHARED_GROUP_ID])
        os.setresgid(NOBODY_ID, NOBODY_ID, NOBODY_ID)
        os.setresuid(NOBODY_ID, NOBODY_ID, NOBODY_ID)
        results = [mount_volume(library, socket_path, PFS_RDWR),
                   library.pfsd_chmod(b"/db/shared", 0o2770),
                   *(library.pfsd_open(f"/db/{name}".encode(), os.O_WRONLY | os.O_CREAT, 0o2770)
                     for name in created_modes),
                   library.pfsd_chmod(b"/db/foreign", 0o2770)]
        os._exit(-1 in results)
    assert os.waitpid(pid, 0)[1] == 0
    reader, _ = start_mount(cluster, "reader", "--read-only")
    expected_modes = {"shared": 0o2770, "foreign": 0o770, **created_modes}
    modes = {name: stat.S_IMODE((reader / name).stat().st_mode) for name in expected_modes}
    check_outcome(modes == expected_modes, f"expected the modes {expected_modes}; got {modes}")
