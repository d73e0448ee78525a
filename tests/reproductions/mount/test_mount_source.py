"""mount(8) replaces a source with its real path, if the working directory has such a file."""

import os
import subprocess

from harness.command import CLEAT, REPOSITORY, run_program
from testbed.cluster import start_cluster
from testbed.mounts import create_file_system
from testbed.outcome import IS_CONTROL, check_outcome


def install_mount_helper(cluster):
    """Add the package's two programs to /usr, in the test's mount namespace only."""
    for name, program in (("sbin", REPOSITORY / "deploy" / "mount.cleat"), ("bin", CLEAT)):
        directory = cluster.root / name
        directory.mkdir()
        (directory / program.name).symlink_to(program.resolve())
        run_program("mount", "-t", "overlay", "-o", f"lowerdir={directory}:/usr/{name}", "overlay",
                    f"/usr/{name}")


def test_helper_gets_path_instead_of_volume_name():
    """K733: an entry of fstab mounts the volume `db` on PARENT/db, as `data /data cleat` would.

    Trigger: the working directory is PARENT, as / is for systemd. Control: it is another one."""
    cluster = start_cluster("--plaintext", "--controllers", 1)
    create_file_system(cluster)
    install_mount_helper(cluster)
    mount_point, fstab, log_path = (cluster.root / name for name in ("db", "fstab", "output"))
    mount_point.mkdir()
    fstab.write_text(f"db {mount_point} cleat ro,_netdev,config={cluster.config} 0 0\n")
    with log_path.open("w") as log:
        status = subprocess.run(["mount", "--no-mtab", "--fstab", fstab, mount_point],
                                cwd=cluster.directory if IS_CONTROL else cluster.root,
                                stdout=log, stderr=log, timeout=90).returncode
    check_outcome(status == 0 and mount_point.is_mount(),
                  f"expected a mount; got the exit status {status}: {log_path.read_text()}")


def test_link_with_volume_name_selects_no_other_volume():
    """K733: the working directory's `db` is a link to a directory that is named like another
    volume. Control: it has no such file."""
    cluster = start_cluster("--plaintext", "--controllers", 1)
    create_file_system(cluster)
    cluster.create_volume("other")  # Without a file system, so a mount of it fails.
    install_mount_helper(cluster)
    host, mount_point = cluster.root / "host", cluster.root / "other"
    host.mkdir()
    mount_point.mkdir()
    if not IS_CONTROL:
        (host / "db").symlink_to(mount_point)
    mount = cluster.spawn_process("mount", "--no-mtab", "-t", "cleat", "-o",
                                  f"noexec,config={cluster.config}", "db", mount_point, cwd=host)
    check_outcome(mount.wait(90) == 0, f"expected a mount; got {mount.read_log()}")
    assert os.statvfs(mount_point).f_flag & os.ST_NOEXEC
