"""The file system in snapshots and clones."""

import os
from pathlib import Path

from harness.command import CLEAT
from testbed.cluster import Cluster, start_cluster
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import get_output, start_thread

CALL_TIMEOUT_S = 30


def mount_read_only(cluster: Cluster, volume_name: str) -> Path:
    path = cluster.root / "reader"
    path.mkdir()
    mount = cluster.spawn_process(CLEAT, "mount", volume_name, path, "--read-only")
    mount.wait_until_ready(lambda: " ready\n" in mount.read_log())
    return path


def create_cold_snapshot() -> Cluster:
    """Write the file `table`, unmount, and take the snapshot `db@cold`."""
    cluster = start_cluster()
    create_file_system(cluster)
    path, mount = start_mount(cluster, "writer")
    write_and_sync(path / "table", b"rows")
    mount.terminate()
    assert mount.wait() == 0
    cluster.run("snapshot", "create", "db", "cold")
    return cluster


def test_mkfs_erases_clone_without_force():
    """K660: `mkfs` without `--force` names a clone, which holds the last copy of a file system.
    Control: the clone has been mounted for writing once."""
    cluster = create_cold_snapshot()
    cluster.run("volume", "clone", "db@cold", "restored")
    cluster.run("volume", "delete", "db", "--force")
    if IS_CONTROL:
        (cluster.root / "clone").mkdir()
        mount = cluster.spawn_process(CLEAT, "mount", "restored", cluster.root / "clone")
        mount.wait_until_ready(lambda: " ready\n" in mount.read_log())
        mount.terminate()
        mount.wait()
    result = cluster.run("mkfs", "restored", check=False)
    names = os.listdir(mount_read_only(cluster, "restored"))
    check_outcome(result.returncode != 0 and names == ["table"],
                  f"expected a refusal and the file `table`; got exit status {result.returncode}, "
                  f"`{get_output(result)}`, and the files {names}")


def test_snapshot_mount_hangs_after_read_write_open():
    """K728: a program opens a file of a mounted snapshot with O_RDWR, as SQLite does, and the
    volume has had a later writer than the snapshot. Control: the volume is not mounted again."""
    cluster = create_cold_snapshot()
    if not IS_CONTROL:
        start_mount(cluster, "writer")
    path = mount_read_only(cluster, "db@cold") / "table"
    descriptor = os.open(path, os.O_RDWR)
    results = {}
    calls = {"pread": lambda: os.pread(descriptor, 16, 0), "read by path": path.read_bytes}
    threads = [start_thread(lambda name=name: results.update({name: calls[name]()}))
               for name in calls]
    for thread in threads:
        thread.join(CALL_TIMEOUT_S / len(threads))
    check_outcome(results == dict.fromkeys(calls, b"rows"),
                  f"expected b'rows' from {list(calls)} within {CALL_TIMEOUT_S} s; got {results}")
