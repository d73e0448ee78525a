"""Modification times of files that a database overwrites and keeps open."""

import filecmp
import os
import time

import pytest

from harness.command import CLEAT, run_program
from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome, log_step

from testbed.database_servers import MariaDb

ROW_COUNT = 20_000
# For MariaDB to write its pages, and for the mount to journal their times, which takes 1 s.
WRITEBACK_TIME_S = 10


def copy_snapshot(cluster, name, target):
    """Take snapshot `name`, and update `target` from it with rsync. Return its data directory."""
    cluster.run("snapshot", "create", "db", name)
    path = cluster.root / name
    path.mkdir()
    mount = cluster.spawn_process(CLEAT, "mount", f"db@{name}", path, "--read-only")
    mount.wait_until_ready(lambda: " ready\n" in mount.read_log())
    run_program("rsync", "--archive", "--delete", f"{path}/data/", target)
    return path / "data"


def test_rsync_of_snapshots_copies_changed_tables():
    """K737: MariaDB runs with the manual's settings. Each of two snapshots is mounted and copied to
    one directory with `rsync --archive`. Between them, every row is updated, and 10 s pass.
    Control: `sync --file-system` on the writer's mount precedes each snapshot."""
    cluster = start_cluster("--log-size", "32MiB")
    create_file_system(cluster)
    writer, _ = start_mount(cluster, "writer")
    server = MariaDb(cluster, "server", "--innodb-max-dirty-pages-pct=0.001",
                     "--innodb-max-dirty-pages-pct-lwm=0.001")
    server.start(writer / "data")
    server.run_query(f"CREATE TABLE accounts (id int PRIMARY KEY, balance int); "
                     f"INSERT INTO accounts SELECT seq, 1 FROM seq_1_to_{ROW_COUNT}")
    time.sleep(5)
    backup = cluster.root / "backup"
    if IS_CONTROL:
        run_program("sync", "--file-system", writer)
    copy_snapshot(cluster, "monday", backup)
    server.run_query("UPDATE accounts SET balance = 2")
    time.sleep(WRITEBACK_TIME_S)
    if IS_CONTROL:
        run_program("sync", "--file-system", writer)
    snapshot = copy_snapshot(cluster, "tuesday", backup)
    stale_names = [str(path.relative_to(snapshot)) for path in sorted(snapshot.rglob("*"))
                   if path.is_file()
                   and not filecmp.cmp(path, backup / path.relative_to(snapshot), shallow=False)]
    for name in stale_names:
        log_step(name, "has the times", [(directory / name).stat().st_mtime for directory in (
            cluster.root / "monday/data", snapshot, writer / "data")])
    restored_server = MariaDb(cluster, "restored-server")
    total = (restored_server.try_query("SELECT sum(balance) FROM accounts").stdout.strip()
             if restored_server.try_start(backup) else restored_server.process.get_last_log_line())
    check_outcome(not stale_names and total == str(2 * ROW_COUNT),
                  f"expected a copy that equals the second snapshot, with a total balance of "
                  f"{2 * ROW_COUNT}; got the outdated files {stale_names} and the total {total!r}")


@pytest.mark.parametrize("observer", ["reader", "read_write_reader", "next_writer"])
def test_durable_overwrite_changes_modification_time(observer):
    """K737: a file is overwritten, synced with fdatasync and kept open, and 10 s pass. Its time is
    then read through a reader, through a reader whose open with O_RDWR has made the writer write
    through, or after the mount was killed. Control: fsync."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    writer, mount = start_mount(cluster, "writer")
    path, _ = start_mount(cluster, "reader", "--read-only")
    write_and_sync(writer / "table", b"monday.")
    old_time_ns = (path / "table").stat().st_mtime_ns
    if observer == "read_write_reader":
        os.open(path / "table", os.O_RDWR)
    descriptor = os.open(writer / "table", os.O_WRONLY)
    os.pwrite(descriptor, b"tuesday", 0)
    (os.fsync if IS_CONTROL else os.fdatasync)(descriptor)
    time.sleep(0 if IS_CONTROL else WRITEBACK_TIME_S)
    if observer == "next_writer":
        mount.kill()
        mount.wait()
        path, _ = start_mount(cluster, "next-writer")
    assert (path / "table").read_bytes() == b"tuesday"
    new_time_ns = (path / "table").stat().st_mtime_ns
    check_outcome(new_time_ns > old_time_ns, f"expected a modification time after {old_time_ns} "
                                             f"for the new contents; got {new_time_ns}")
