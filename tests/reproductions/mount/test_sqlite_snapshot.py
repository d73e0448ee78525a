"""SQLite with the settings of docs/reference/filesystem.md."""

import contextlib
import re
import sqlite3

import pytest

from harness.command import CLEAT, REPOSITORY, run_program
from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount
from testbed.outcome import IS_CONTROL, check_outcome

ROW_COUNT = 1500


def read_documented_parameters(has_journal):
    manual = (REPOSITORY / "docs/reference/filesystem.md").read_text()
    row = re.search(r"^\| SQLite .*", manual, re.MULTILINE)[0]
    return re.findall(r"`(?:file:PATH\?)?([a-z]+=\S+)`", row)[0 if has_journal else -1]


@pytest.mark.parametrize("journal_mode", ["WAL", "DELETE"])
def test_snapshot_of_sqlite_has_every_commit(journal_mode):
    """K738: a database commits 1,500 rows, and a snapshot is taken during a large transaction. It
    is opened with the manual's parameters, which may refuse a rollback journal.
    Control: the database is closed before the snapshot."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    writer, _ = start_mount(cluster, "writer")
    with contextlib.closing(sqlite3.connect(writer / "data", isolation_level=None)) as database:
        database.executescript(f"PRAGMA locking_mode=EXCLUSIVE; PRAGMA journal_mode={journal_mode};"
                               "PRAGMA synchronous=FULL; PRAGMA cache_size=2;"
                               "CREATE TABLE ledger (id, text)")
        rows_per_commit = 1 if journal_mode == "WAL" else 100
        for _ in range(ROW_COUNT // rows_per_commit):
            database.execute("BEGIN")
            database.executemany("INSERT INTO ledger VALUES (1, ?)",
                                 [("x" * 200,)] * rows_per_commit)
            database.execute("COMMIT")
        database.executescript("BEGIN; UPDATE ledger SET id = 2")
        if IS_CONTROL:
            database.close()
        cluster.run("snapshot", "create", "db", "monday")
    path = cluster.root / "monday"
    path.mkdir()
    mount = cluster.spawn_process(CLEAT, "mount", "db@monday", path, "--read-only")
    mount.wait_until_ready(lambda: " ready\n" in mount.read_log())
    parameters = read_documented_parameters(has_journal=any(path.glob("data-*")))
    result = run_program("sqlite3", f"file:{path}/data?{parameters}",
                         "PRAGMA locking_mode=EXCLUSIVE", "PRAGMA integrity_check",
                         "SELECT sum(id) FROM ledger", check=False)
    is_refused = journal_mode == "DELETE" and not IS_CONTROL and "readonly" in result.stderr
    check_outcome(is_refused or result.stdout.split()[1:] == ["ok", str(ROW_COUNT)],
                  f"expected an intact database with the sum {ROW_COUNT}; got {result}")
