"""Databases, and the tools that copy their files, on a mount.

PostgreSQL and MariaDB run without full-page writes or the doublewrite buffer.
CLEAT_FAILOVER_COUNT sets how many primaries their tests kill, and CLEAT_SNAPSHOT_COUNT how many
snapshots are restored.
"""

import contextlib
import dataclasses
import os
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable, Iterator

import pytest

from harness import applications
from harness.cluster import Cluster
from harness.command import run_program, wait_until
from harness.mount import CAN_MOUNT, WITHOUT_IO_URING_SUPPORT, Mount, mount_volume
from suite.databases import (POSTGRESQL_PROGRAMS, Database, DatabaseSettings, MariaDb, PostgreSql,
                             Workload, drop_privileges)
from suite.processes import Command, format_arguments, start_command

pytestmark = pytest.mark.skipif(not CAN_MOUNT, reason="needs access to /dev/fuse")

VOLUME = "database"
FAILOVER_COUNT = int(os.environ.get("CLEAT_FAILOVER_COUNT", "2"))
SNAPSHOT_COUNT = int(os.environ.get("CLEAT_SNAPSHOT_COUNT", "2"))
CHUNK_COUNT = 3
CLIENT_COUNT = 4
# The cache is smaller than the tables, so that pages are written and read all the time.
SETTINGS = DatabaseSettings(scale=1, cache_mib=12, has_atomic_pages=True)


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster], directory: Path) -> Cluster:
    directory.chmod(0o755)
    cluster = start_cluster("--lease-duration", "2s")
    cluster.run("mkfs", cluster.create_volume(VOLUME, f"{10 * CHUNK_COUNT}GiB"))
    return cluster


@contextlib.contextmanager
def run_in_background(command: Command, log: Path,
                      stdin: int = subprocess.DEVNULL) -> Iterator[subprocess.Popen[bytes]]:
    with log.open("wb") as output, subprocess.Popen(
            format_arguments(command), stdin=stdin, stdout=output, stderr=output) as process:
        try:
            yield process
        finally:
            process.kill()


class Ledger:
    """Commits the numbers 1, 2, ... beside the load, and records each acknowledged commit."""

    def __init__(self, database: Database) -> None:
        self._database = database
        self._log = database.runtime_directory / "ledger.log"
        database.run_query("CREATE TABLE ledger (id int PRIMARY KEY)")

    @contextlib.contextmanager
    def start_commits(self) -> Iterator[subprocess.Popen[bytes]]:
        program = 'BEGIN { while (++i) print "INSERT INTO ledger VALUES (" i "); SELECT " i ";" }'
        with start_command(["awk", program]) as generator:
            assert generator.stdout is not None
            with run_in_background(self._database.make_client_command(), self._log,
                                   generator.stdout.fileno()) as client:
                yield client

    def count_acknowledged(self) -> int:
        return len(re.findall(r"^\d+$", self._log.read_text(), re.MULTILINE))

    def wait_for_commits(self) -> None:
        expected_count = self.count_acknowledged() + 200
        wait_until(lambda: self.count_acknowledged() >= expected_count, "commits")

    def check_rows(self) -> None:
        """The one commit that was in progress may have taken effect."""
        row_count = int(self._database.run_query("SELECT count(*) FROM ledger"))
        assert row_count - self.count_acknowledged() in (0, 1)
        assert int(self._database.run_query("SELECT max(id) FROM ledger")) == row_count


def run_until_mount_is_killed(cluster: Cluster, database: Database) -> tuple[Ledger, str]:
    """Kill primaries and then the mount, under load. Return also the load generator's output."""
    log = database.runtime_directory / "load.log"
    with mount_volume(cluster.config, VOLUME) as mount, \
            database.start_server(mount.path / "data") as server:
        ledger = Ledger(database)
        command = database.make_load_command(Workload.OLTP, CLIENT_COUNT, 3600)
        with run_in_background(command, log) as load, ledger.start_commits() as client:
            for index in range(FAILOVER_COUNT):
                ledger.wait_for_commits()
                primary = cluster.get_primary(VOLUME, index % CHUNK_COUNT)
                cluster.kill_node(primary)
                ledger.wait_for_commits()
                cluster.start_node(primary)
                cluster.wait_until_healthy()
            ledger.wait_for_commits()
            assert [process.poll() for process in (server, load, client)] == [None] * 3
            mount.kill()
            server.send_signal(database.abort_signal)
            for process in (server, load, client):
                process.wait()
    return ledger, log.read_text()


def check_volume(cluster: Cluster) -> None:
    assert cluster.get_report("fsck", VOLUME)["orphan_count"] == 0
    cluster.run("volume", "verify", VOLUME)


@contextlib.contextmanager
def recover_postgresql(cluster: Cluster, database: PostgreSql) -> Iterator[None]:
    """Run the server, and then check its tables, indexes and page checksums."""
    with mount_volume(cluster.config, VOLUME) as mount:
        with database.start_server(mount.path / "data"):
            yield
            assert database.keeps_oltp_invariant()
            run_program(*database.make_tool_command(
                "pg_amcheck", "--install-missing", "--heapallindexed", "postgres"))
        run_program(POSTGRESQL_PROGRAMS / "pg_checksums", "--check", mount.path / "data")
    check_volume(cluster)


def test_postgresql_keeps_commits(cluster: Cluster, directory: Path) -> None:
    database = PostgreSql(directory / "run", SETTINGS)
    ledger, output = run_until_mount_is_killed(cluster, database)
    acknowledged_count = int(re.findall(r"actually processed: (\d+)", output)[0])
    with recover_postgresql(cluster, database):
        ledger.check_rows()
        row_count = int(database.run_query("SELECT count(*) FROM pgbench_history"))
        assert 0 < acknowledged_count <= row_count <= acknowledged_count + CLIENT_COUNT


def take_snapshots_under_load(cluster: Cluster, database: Database) -> dict[str, int]:
    """Kill a primary during each. Return the commits that were acknowledged before it, by name."""
    commit_counts = {}
    with mount_volume(cluster.config, VOLUME) as mount, database.start_server(mount.path / "data"):
        ledger = Ledger(database)
        with run_in_background(database.make_load_command(Workload.OLTP, CLIENT_COUNT, 3600),
                               database.runtime_directory / "load.log") as load, \
                ledger.start_commits(), ThreadPoolExecutor() as pool:
            for index in range(SNAPSHOT_COUNT):
                ledger.wait_for_commits()
                primary = cluster.get_primary(VOLUME, index % CHUNK_COUNT)
                kill = pool.submit(cluster.kill_node, primary)
                commit_counts[str(index)] = ledger.count_acknowledged()
                cluster.run("snapshot", "create", VOLUME, str(index))
                kill.result()
                cluster.start_node(primary)
                cluster.wait_until_healthy()
            assert load.poll() is None
    return commit_counts


def test_postgresql_recovers_from_exports(cluster: Cluster, start_cluster: Callable[..., Cluster],
                                          directory: Path) -> None:
    database = PostgreSql(directory / "run", SETTINGS)
    commit_counts = take_snapshots_under_load(cluster, database)
    cluster.run("volume", "verify", VOLUME)
    target = start_cluster("--controllers", "1")
    for name, commit_count in commit_counts.items():
        flags = () if name == "0" else ("--since", "0")
        cluster.run("snapshot", "export", f"{VOLUME}@{name}", directory / name, *flags)
        for export_name in sorted({"0", name}):
            target.run("snapshot", "import", directory / export_name, VOLUME)
        with recover_postgresql(target, database):
            row_count = int(database.run_query("SELECT count(*) FROM ledger"))
            assert int(database.run_query("SELECT max(id) FROM ledger")) == row_count
            assert row_count >= commit_count
        target.run("volume", "delete", VOLUME, "--force")


@pytest.mark.parametrize("flags", [(), ("--innodb-flush-method=fsync",)], ids=["default", "fsync"])
def test_mariadb_keeps_commits(cluster: Cluster, directory: Path, flags: tuple[str, ...]) -> None:
    settings = dataclasses.replace(SETTINGS, server_flags=flags)
    database = MariaDb(directory / "run", settings)
    ledger, _ = run_until_mount_is_killed(cluster, database)
    database.settings = dataclasses.replace(settings, cache_mib=128)  # The check reads at random.
    with mount_volume(cluster.config, VOLUME) as mount:
        with database.start_server(mount.path / "data"):
            ledger.check_rows()
            assert database.keeps_oltp_invariant()
            # During a purge, the check warns of records that are about to be removed, on any disk.
            database.run_query("SET GLOBAL innodb_max_purge_lag_wait=0")
            assert database.run_query("CHECK TABLE sbtest1, ledger EXTENDED").split() == [
                "test.sbtest1", "check", "status", "OK", "test.ledger", "check", "status", "OK"]
        for table in ("sbtest1", "ledger"):
            run_program("innochecksum", mount.path / f"data/test/{table}.ibd")
    check_volume(cluster)


def test_mariadb_fails_if_io_uring_is_refused(cluster: Cluster, directory: Path) -> None:
    flush_flag, remedy = "--innodb_flush_method=fsync", "innodb_use_native_aio=0"
    database = MariaDb(directory / "run",
                       dataclasses.replace(SETTINGS, server_flags=(flush_flag, f"--{remedy}")))
    copy_statement = "CREATE OR REPLACE TABLE copy SELECT * FROM sbtest1"
    with mount_volume(cluster.config, VOLUME, launcher=WITHOUT_IO_URING_SUPPORT) as mount:
        with database.start_server(mount.path / "data"):
            assert remedy not in mount.log.read_text()
        command = drop_privileges([*database.make_server_command(mount.path / "data"), flush_flag])
        with run_in_background(command, directory / "server.log") as server:
            def has_failed() -> bool:
                result = run_program("timeout", 30, *database.make_client_command(copy_statement),
                                     check=False)
                return "Error writing file" in result.stderr or server.poll() is not None

            wait_until(has_failed, "a write error or MariaDB's exit", timeout_s=60)
        assert remedy in mount.log.read_text()
        with database.start_server(mount.path / "data"):
            assert database.keeps_oltp_invariant()


def test_five_readers_follow_postgresql(cluster: Cluster, directory: Path) -> None:
    database = PostgreSql(directory / "run", SETTINGS)
    dump = directory / "waldump.log"
    with contextlib.ExitStack() as stack:
        readers = [stack.enter_context(mount_volume(cluster.config, VOLUME, "--read-only")).path
                   for _ in range(5)]
        writer = stack.enter_context(mount_volume(cluster.config, VOLUME))
        stack.enter_context(database.start_server(writer.path / "data"))
        # pg_waldump exits if the next segment is absent, so leave recycled segments for it.
        for _ in range(3):
            database.run_query("INSERT INTO inserts VALUES (0); SELECT pg_switch_wal()")
        database.run_query("CHECKPOINT")
        start_lsn = database.run_query(  # The slot keeps the later segments.
            "SELECT lsn FROM pg_create_physical_replication_slot('follower', true)")
        stack.enter_context(run_in_background(
            ["stdbuf", "-oL", POSTGRESQL_PROGRAMS / "pg_waldump", "--follow", "--start", start_lsn,
             "--rmgr=Transaction", "--path", readers[0] / "data/pg_wal"], dump))
        stack.enter_context(run_in_background(
            database.make_load_command(Workload.OLTP, CLIENT_COUNT, 3600), directory / "load.log"))

        for index in range(2):
            transaction_id = database.run_query(
                f"CREATE TABLE table{index} AS SELECT 'marker{index}'::text; SELECT txid_current()")
            commit = re.compile(rf"tx: +{transaction_id}, .* desc: COMMIT")
            wait_until(lambda: commit.search(dump.read_text()), "the commit in pg_waldump's output")
            database.run_query("CHECKPOINT; SELECT pg_switch_wal()")
            table_path = database.run_query(f"SELECT pg_relation_filepath('table{index}')")
            lsn = database.run_query("SELECT checkpoint_lsn FROM pg_control_checkpoint()")
            for reader in readers:
                assert f"marker{index}".encode() in (reader / "data" / table_path).read_bytes()
                control = run_program(POSTGRESQL_PROGRAMS / "pg_controldata", reader / "data")
                assert re.search(rf"checkpoint location: +{lsn}\n", control.stdout)


@pytest.mark.parametrize("pragmas", ["", "PRAGMA locking_mode=EXCLUSIVE; PRAGMA journal_mode=WAL;"],
                         ids=["default", "exclusive_wal"])
def test_sqlite_keeps_commits(shared_cluster: Cluster, volume: str, writer: Mount,
                              pragmas: str) -> None:
    applications.write_sqlite_rows(writer.path / "sqlite", pragmas)
    writer.kill()
    with mount_volume(shared_cluster.config, volume) as mount:
        applications.check_sqlite_rows(mount.path / "sqlite", pragmas)


def test_sqlite_shared_wal_fails_with_its_remedy(writer: Mount) -> None:
    database = writer.path / "sqlite"
    applications.write_sqlite_rows(database, "")
    result = run_program("sqlite3", database, "PRAGMA journal_mode=WAL; DELETE FROM numbers",
                         check=False)
    assert "disk I/O error" in result.stderr
    remedy = "PRAGMA locking_mode=EXCLUSIVE"
    wait_until(lambda: remedy in writer.log.read_text(), "the remedy in the mount's log")
    applications.check_sqlite_rows(database, f"{remedy};")


def test_rocksdb_keeps_writes(shared_cluster: Cluster, volume: str, writer: Mount,
                              reader: Mount) -> None:
    applications.write_rocksdb_keys(writer.path / "rocksdb")
    writer.kill()
    applications.check_rocksdb_keys(reader.path / "rocksdb")
    with mount_volume(shared_cluster.config, volume) as mount:
        run_program("ldb", f"--db={mount.path}/rocksdb", "compact")
        applications.check_rocksdb_keys(mount.path / "rocksdb")


def test_rocksdb_read_only_instance_outlives_compaction(writer: Mount, reader: Mount) -> None:
    database = writer.path / "rocksdb"
    applications.write_rocksdb_keys(database)
    tables = list(database.glob("*.sst"))
    # A full pipe holds the scan of `ldb`, which opens the database read-only.
    with subprocess.Popen(["ldb", f"--db={reader.path}/rocksdb", "scan"], stdout=subprocess.PIPE,
                          bufsize=0, pipesize=4096) as scan:
        assert scan.stdout is not None
        output = scan.stdout.read(1)
        run_program("ldb", f"--db={database}", "compact")
        assert tables and not any(table.exists() for table in tables)
        # The writer frees the files that no reader has open in the order of their deletion.
        marker_bytes = 64 << 20
        with (writer.path / "marker").open("wb") as marker:
            os.posix_fallocate(marker.fileno(), 0, marker_bytes)
        os.unlink(marker.name)
        wait_until(lambda: shutil.disk_usage(writer.path).used < marker_bytes, "the marker's space")
        assert scan.poll() is None
        output += scan.stdout.read()
    assert scan.returncode == 0
    assert output.decode().splitlines() == applications.list_rocksdb_rows()


def test_cp_and_tar_copy_a_tree(writer: Mount, reader: Mount, directory: Path) -> None:
    applications.check_cp_and_tar(writer.path, reader.path, directory)
