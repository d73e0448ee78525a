"""Entries of fstab, with mount(8) and the package's helper."""

import os

from harness.command import run_program
from testbed.cluster import start_cluster
from testbed.mount_commands import install_mount_helper, list_mount_entries, run_mount
from testbed.mounts import create_file_system
from testbed.outcome import IS_CONTROL, check_outcome


def test_repeated_mount_all_skips_mounted_writer():
    """K733: `mount -a` runs twice, as it does whenever another entry is added to fstab.

    Trigger: the entry is a writer's. Control: it has the option `ro`."""
    cluster = start_cluster()
    create_file_system(cluster)
    install_mount_helper(cluster)
    path, fstab = cluster.root / "data", cluster.root / "fstab"
    path.mkdir()
    mode = "ro" if IS_CONTROL else "rw"
    fstab.write_text(f"db {path} cleat {mode},_netdev,config={cluster.config} 0 0\n")
    status, output = run_mount(cluster, "--fstab", fstab, "-a")
    assert status == 0, output

    status, output = run_mount(cluster, "--fstab", fstab, "-a")
    entries = list_mount_entries(path)
    check_outcome((status, len(entries)) == (0, 1),
                  f"""expected exit status 0 and one mount; got exit status {status} ({output}) and
                  the mounts {entries}""")


def test_options_of_mount_and_systemd_are_accepted():
    """K733: trigger: options that mount(8) documents for every file system. Control: `ro` alone."""
    cluster = start_cluster()
    create_file_system(cluster)
    install_mount_helper(cluster)
    path, failures = cluster.root / "data", []
    path.mkdir()
    options = ["defaults", "nofail", "_netdev", "x-systemd.requires=cleat-guard.service", "noauto",
               "nosuid,nodev", "noatime", "relatime", "nodiratime", "noexec", "async", "nouser",
               "comment=cloudconfig", "user"]
    for option in ["ro"] if IS_CONTROL else options:
        status, output = run_mount(cluster, "-t", "cleat", "-o",
                                   f"{option},ro,config={cluster.config}", "db", path)
        if status:
            failures.append(output)
        else:
            os.listdir(path)
            run_program("umount", "--no-mtab", path)
    check_outcome(not failures, f"expected a mount with each option; got {failures}")
