"""The order of an overwrite's data and its modification time."""

import os
import time

import pytest

from harness.command import run_program
from harness.files import open_descriptor
from testbed.cluster import get_group_id, start_cluster
from testbed.mount_commands import mount_volume
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.network import limit_client_bandwidth
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.units import MIB

FILE_BYTES = 12 * MIB


@pytest.mark.parametrize("source", ["snapshot", "reader", "snapshot_after_chmod"])
def test_time_is_not_stored_before_overwritten_data(source):
    """K901: a writer on a link of 25 Mbit/s overwrites 12 MiB. `rsync --archive` copies the file
    from `source` 1.2 s after the last write has returned, and again after fsync and close.
    For `snapshot_after_chmod`, another process runs chmod after the write.
    Control: fsync also precedes the first copy."""
    def update_backup(name):
        if source != "reader":
            cluster.run("snapshot", "create", "db", name)
        path, _ = mount_volume(cluster, "db" if source == "reader" else f"db@{name}", "--read-only")
        run_program("rsync", "--archive", path / "table", backup)

    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    backup, group_id = cluster.root / "backup", get_group_id("writer")
    writer, _ = start_mount(cluster, "writer", launcher=[
        "setpriv", f"--regid={group_id}", "--clear-groups"])
    (writer / "table").touch()
    os.truncate(writer / "table", FILE_BYTES)  # An overwrite across a former size saves the time.
    write_and_sync(writer / "table", b"o" * FILE_BYTES)
    time.sleep(2)
    limit_client_bandwidth(f"meta skgid {group_id}", 25)
    with open_descriptor(writer / "table", os.O_WRONLY) as descriptor:
        assert os.pwrite(descriptor, b"n" * FILE_BYTES, 0) == FILE_BYTES
        if source == "snapshot_after_chmod":
            cluster.spawn_process("chmod", "600", writer / "table")
        time.sleep(1.2)
        if IS_CONTROL:
            os.fsync(descriptor)
        update_backup("first")
        os.fsync(descriptor)
    update_backup("second")
    stale_bytes = backup.read_bytes().count(b"o")
    check_outcome(stale_bytes == 0, f"""expected the second copy to have the synced contents; it has
                  {stale_bytes} outdated bytes, and the time {backup.stat().st_mtime} against the
                  writer's {(writer / "table").stat().st_mtime}""")
