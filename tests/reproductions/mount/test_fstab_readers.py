"""Readers' entries of fstab, with mount(8) and the package's helper."""

import os

import pytest

from testbed.cluster import start_cluster
from testbed.mount_commands import install_mount_helper, list_mount_entries, run_mount
from testbed.mounts import create_file_system, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome


def start_host(source, options):
    """Return a cluster, and the mount point of the only entry of the default fstab."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    install_mount_helper(cluster)
    path, fstab = cluster.root / "data", cluster.root / "fstab"
    path.mkdir()
    fstab.write_text(f"{source} {path} cleat {options},_netdev,config={cluster.config} 0 0\n")
    os.environ["LIBMOUNT_FSTAB"] = str(fstab)
    return cluster, path


@pytest.mark.parametrize("option", ["noexec", "user"])
def test_reader_from_fstab_is_writable_after_promotion(option):
    """K900: a standby's entry has `ro` and `option`. It is mounted, promoted and written.
    Control: the entry has `nosuid` instead of `option`."""
    cluster, path = start_host("db", "ro,nosuid" if IS_CONTROL else f"ro,{option}")
    status, output = run_mount(cluster, "-a")
    assert status == 0, output
    cluster.run("promote", path)
    try:
        write_and_sync(path / "table", b"page")
        error_text = None
    except OSError as error:
        error_text = error.strerror
    check_outcome(error_text is None, f"""expected a write after the promotion to succeed; got
                  {error_text!r} on {list_mount_entries(path)}""")


def test_repeated_mount_all_skips_entry_with_volume_option():
    """K902: `mount -a` runs twice for a reader's entry with `volume=db`.
    Trigger: the entry's first field is `none`. Control: it is `db`."""
    cluster, path = start_host("db" if IS_CONTROL else "none", "ro,volume=db")
    status, output = run_mount(cluster, "-a")
    assert status == 0, output
    status, output = run_mount(cluster, "-a")
    check_outcome(status == 0, f"expected exit status 0; got {status}: {output}")


def test_repeated_mount_all_skips_entry_named_like_its_directory():
    """K902: `mount -a` runs twice for a reader's entry, in a working directory that has a file with
    the volume's name, as `/` does for `data /data`. Control: it has no such file."""
    cluster, _ = start_host("db", "ro")
    os.chdir(cluster.root)
    if not IS_CONTROL:
        os.mkdir("db")
    status, output = run_mount(cluster, "-a")
    assert status == 0, output
    status, output = run_mount(cluster, "-a")
    check_outcome(status == 0, f"expected exit status 0; got {status}: {output}")


def test_writer_is_refused_on_mounted_reader():
    """Only `mount -a` skips a mounted volume, since a success would not make it the writer."""
    cluster, path = start_host("db", "ro")
    assert run_mount(cluster, "-a")[0] == 0
    status, output = run_mount(cluster, "-t", "cleat", f"-onoatime,config={cluster.config}", "db",
                               path)
    assert status != 0 and len(list_mount_entries(path)) == 1, output
