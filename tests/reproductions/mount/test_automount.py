"""The mount helper under autofs, in a guest with Debian's kernel."""

import shutil
import sys
import tempfile
from pathlib import Path

from harness.guest import fetch_kernel, run_in_guest
from testbed.cluster import start_cluster
from testbed.mount_commands import install_mount_helper, mount_volume, unmount_volume
from testbed.mounts import create_file_system, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome

# The sandbox has no network, so the import downloads the kernel.
KERNEL_DIRECTORY = fetch_kernel()


def run_automount(mode, *flags):
    """Return the results of automount_in_guest.py."""
    cluster = start_cluster("--plaintext", "--controllers", 1)
    create_file_system(cluster)
    path, mount = mount_volume(cluster, "db")
    write_and_sync(path / "table", b"result: contents\n")
    unmount_volume(mount)
    install_mount_helper(cluster)
    config = shutil.copy(cluster.config, tempfile.gettempdir())  # The guest has its own /dev.
    _, output = run_in_guest(
        sys.executable, Path(__file__).with_name("automount_in_guest.py"),
        next(KERNEL_DIRECTORY.rglob("autofs4.ko.xz")), "/run/data",
        f"{mode},_netdev,x-systemd.automount,config={config}", *flags,
        *(["--direct"] if IS_CONTROL else []),
        shared_directories=[Path("/usr/bin"), Path("/usr/sbin")])
    results = [line.partition("result: ")[2] for line in output.splitlines() if "result: " in line]
    assert results, output
    return results


def test_helper_mounts_on_automount_point():
    """K733: the manual's entry of fstab is mounted, and a process reads a file.

    Trigger: that process causes the mount, as with `x-systemd.automount`. Control: no autofs."""
    results = run_automount("ro")
    check_outcome(results == ["contents"], f"expected the file's contents; got {results}")


def test_unmounted_writer_triggers_its_automount():
    """K1220: a writer that autofs has started is unmounted. Control: no autofs."""
    results = run_automount("rw", "--unmount")
    check_outcome(results == ["contents", "exit"], f"expected no second request; got {results}")
