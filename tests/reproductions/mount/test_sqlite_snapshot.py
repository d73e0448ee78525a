"""SQLite with the settings of docs/reference/filesystem.md."""

import contextlib
import sqlite3

from harness.command import CLEAT, run_program
from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount
from testbed.outcome import IS_CONTROL, check_outcome

ROW_COUNT = 1500


def test_snapshot_of_sqlite_has_every_commit():
    """K738: a database in WAL mode with exclusive locking commits 1,500 rows, and a snapshot is
    taken. On the snapshot's mount, the database no longer changes, so the manual says to open it
    with `immutable=1`. Control: it is opened with `vfs=unix-none&mode=ro` and exclusive locking."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    writer, _ = start_mount(cluster, "writer")
    with contextlib.closing(sqlite3.connect(writer / "data", isolation_level=None)) as database:
        database.executescript("PRAGMA locking_mode=EXCLUSIVE; PRAGMA journal_mode=WAL; "
                               "PRAGMA synchronous=FULL; CREATE TABLE ledger (id)")
        for index in range(ROW_COUNT):
            database.execute("INSERT INTO ledger VALUES (?)", (index,))
        cluster.run("snapshot", "create", "db", "monday")
    path = cluster.root / "monday"
    path.mkdir()
    mount = cluster.spawn_process(CLEAT, "mount", "db@monday", path, "--read-only")
    mount.wait_until_ready(lambda: " ready\n" in mount.read_log())
    parameters = "vfs=unix-none&mode=ro" if IS_CONTROL else "immutable=1"
    results = run_program("sqlite3", f"file:{path}/data?{parameters}",
                          "PRAGMA locking_mode=EXCLUSIVE", "PRAGMA integrity_check",
                          "SELECT count(*) FROM ledger").stdout.split()[1:]
    check_outcome(results == ["ok", str(ROW_COUNT)],
                  f"expected an intact database with {ROW_COUNT} rows; got {results}")
