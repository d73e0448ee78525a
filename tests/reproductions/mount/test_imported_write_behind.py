"""A reader of an imported snapshot that was taken during write-behind."""

import os

from testbed.cluster import start_cluster
from testbed.mount_commands import mount_volume, unmount_volume
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome


def test_reader_of_import_opens_file_for_writing():
    """K897: the snapshot of a mounted volume is exported and imported, and a reader of the copy
    opens a file with O_RDWR. Control: the writer is unmounted before the snapshot."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    path, writer = start_mount(cluster, "writer", "--ignore-syncfs")
    write_and_sync(path / "table", b"rows")
    if IS_CONTROL:
        unmount_volume(writer)
    cluster.run("snapshot", "create", "db", "monday")
    cluster.run("snapshot", "export", "db@monday", cluster.root / "export")
    cluster.run("snapshot", "import", cluster.root / "export", "copy")
    path, _ = mount_volume(cluster, "copy", "--read-only")
    try:
        result = os.read(os.open(path / "table", os.O_RDWR), 16)
    except OSError as error:
        result = error.strerror
    check_outcome(result == b"rows", f"expected b'rows'; got {result!r}")
