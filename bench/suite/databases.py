"""PostgreSQL and MariaDB servers with their load generators. They listen only on Unix sockets."""

import os
import re
import shutil
import signal
import subprocess
from abc import ABC, abstractmethod
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from enum import Enum
from pathlib import Path

from .model import BenchmarkError
from .processes import Command, format_arguments, run_command, wait_until

POSTGRESQL_PROGRAMS = Path("/usr/lib/postgresql/15/bin")
TIMEOUT_S = 1800
# Neither server runs as root.
NOBODY_ID = 65534
SYSBENCH_INDEXES = ("PRIMARY", "k_1")


class Workload(Enum):
    OLTP = "OLTP"  # pgbench's TPC-B-like script, or sysbench's oltp_write_only.
    COMMIT = "commit"  # One INSERT for each transaction, so that the commit dominates.


@dataclass(frozen=True)
class LoadResult:
    transactions_per_second: float
    p99_ms: float


@dataclass(frozen=True)
class DatabaseSettings:
    scale: int  # In units of about 20 MB.
    cache_mib: int
    has_atomic_pages: bool  # Turns off full-page writes or the doublewrite buffer.
    server_flags: tuple[str, ...] = ()


def drop_privileges(command: Command) -> Command:
    if os.geteuid() != 0:
        return command
    return ["setpriv", f"--reuid={NOBODY_ID}", f"--regid={NOBODY_ID}", "--clear-groups",
            "env", "--chdir=/", *command]


def make_server_directory(path: Path) -> None:
    path.mkdir(mode=0o700)
    if os.geteuid() == 0:
        shutil.chown(path, NOBODY_ID, NOBODY_ID)


def parse_number(pattern: str, output: str) -> float:
    if match := re.search(pattern, output):
        return float(match[1])
    raise BenchmarkError(f"no match for {pattern!r} in: {output}")


class Database(ABC):
    name: str
    abort_signal: signal.Signals  # Ends every server process, without a checkpoint.

    def __init__(self, runtime_directory: Path, settings: DatabaseSettings) -> None:
        """Creates `runtime_directory`, for the socket and the logs."""
        make_server_directory(runtime_directory)
        self.runtime_directory = runtime_directory
        self.settings = settings

    @contextmanager
    def start_server(self, data_directory: Path) -> Iterator["subprocess.Popen[bytes]"]:
        """Creates the database if it is absent. At the end, shuts a running server down cleanly."""
        is_new = not data_directory.exists()
        if is_new:
            make_server_directory(data_directory)
            run_command(*drop_privileges(self.make_setup_command(data_directory)),
                        timeout_s=TIMEOUT_S)
        log = self.runtime_directory / "server.log"
        command = format_arguments(drop_privileges(
            [*self.make_server_command(data_directory), *self.settings.server_flags]))
        with log.open("ab") as output:
            server = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output,
                                      stderr=output)

        def is_ready() -> bool:
            if server.poll() is not None:
                raise BenchmarkError(f"{self.name} exited: {log.read_text()[-2000:]}")
            client = format_arguments(self.make_client_command())
            return subprocess.run(client, input=b"SELECT 1;", capture_output=True).returncode == 0

        try:
            wait_until(is_ready, f"{self.name} accepts connections")
            if is_new:
                self.load_tables()
            yield server
            if server.poll() is None:
                server.terminate()
                if server.wait(TIMEOUT_S) != 0:
                    raise BenchmarkError(f"{self.name} failed to stop: {log.read_text()[-2000:]}")
        finally:
            server.send_signal(self.abort_signal)
            server.wait()

    def run_query(self, sql: str) -> str:
        return run_command(*self.make_client_command(sql), timeout_s=TIMEOUT_S).strip()

    @abstractmethod
    def make_setup_command(self, data_directory: Path) -> Command: ...

    @abstractmethod
    def make_server_command(self, data_directory: Path) -> Command: ...

    @abstractmethod
    def make_client_command(self, sql: str | None = None) -> Command:
        """Runs `sql`, or else standard input, printing each row at once, until the first error."""

    @abstractmethod
    def load_tables(self) -> None: ...

    @abstractmethod
    def fill_cache(self) -> None:
        """Reads the tables and indexes into the server's cache."""

    @abstractmethod
    def keeps_oltp_invariant(self) -> bool:
        """Returns whether the tables are as whole OLTP transactions leave them."""

    @abstractmethod
    def make_load_command(self, workload: Workload, client_count: int,
                          duration_s: int) -> Command: ...

    @abstractmethod
    def parse_load_result(self, output: str) -> LoadResult: ...


class PostgreSql(Database):
    name = "PostgreSQL"
    abort_signal = signal.SIGQUIT

    def make_setup_command(self, data_directory: Path) -> Command:
        return [POSTGRESQL_PROGRAMS / "initdb", "--data-checksums", "--username=postgres",
                "--auth=trust", "--locale=C", data_directory]

    def make_server_command(self, data_directory: Path) -> Command:
        return [POSTGRESQL_PROGRAMS / "postgres", "-D", data_directory, "-p", 5432,
                "-k", self.runtime_directory, "--listen_addresses=",
                f"--shared_buffers={self.settings.cache_mib}MB",
                "--min_wal_size=1GB",  # Keeps written segments for reuse, as in steady state.
                f"--full_page_writes={not self.settings.has_atomic_pages}"]

    def make_tool_command(self, program: str, *arguments: str | int) -> Command:
        return [POSTGRESQL_PROGRAMS / program, "--host", self.runtime_directory, "--port=5432",
                "--username=postgres", *arguments]

    def make_client_command(self, sql: str | None = None) -> Command:
        return self.make_tool_command("psql", "-XqAt", "--set=ON_ERROR_STOP=1", "--dbname=postgres",
                                      *([] if sql is None else ["--command", sql]))

    def load_tables(self) -> None:
        run_command(*self.make_tool_command("pgbench", "--initialize", "--quiet", "--scale",
                                            self.settings.scale, "postgres"), timeout_s=TIMEOUT_S)
        self.run_query("CREATE TABLE inserts (client int); CHECKPOINT")

    def fill_cache(self) -> None:
        self.run_query("CREATE EXTENSION IF NOT EXISTS pg_prewarm; SELECT pg_prewarm(oid) "
                       "FROM pg_class WHERE relname LIKE 'pgbench%'")

    def keeps_oltp_invariant(self) -> bool:
        columns = {"accounts": "abalance", "tellers": "tbalance", "branches": "bbalance",
                   "history": "delta"}
        return len({self.run_query(f"SELECT sum({column}) FROM pgbench_{table}")
                    for table, column in columns.items()}) == 1

    def make_load_command(self, workload: Workload, client_count: int, duration_s: int) -> Command:
        script = self.runtime_directory / "insert.sql"
        script.write_text("INSERT INTO inserts VALUES (:client_id);\n")
        return self.make_tool_command(
            "pgbench", "--no-vacuum", "--protocol=prepared", "--client", client_count,
            "--jobs", client_count, "--time", duration_s,
            "--log", f"--log-prefix={self.runtime_directory}/latency",
            f"--file={script}" if workload is Workload.COMMIT else "--builtin=tpcb-like",
            "postgres")

    def parse_load_result(self, output: str) -> LoadResult:
        latencies_us = []
        for path in self.runtime_directory.glob("latency.*"):
            latencies_us += [int(line.split()[2]) for line in path.read_text().splitlines()]
            path.unlink()
        return LoadResult(parse_number(r"tps = ([\d.]+)", output),
                          sorted(latencies_us)[len(latencies_us) * 99 // 100] / 1000)


class MariaDb(Database):
    name = "MariaDB"
    abort_signal = signal.SIGKILL

    def get_row_count(self) -> int:
        return 100_000 * self.settings.scale

    def make_setup_command(self, data_directory: Path) -> Command:
        return ["mariadb-install-db", "--no-defaults", f"--datadir={data_directory}", "--force",
                "--auth-root-authentication-method=normal", f"--tmpdir={self.runtime_directory}"]

    def make_server_command(self, data_directory: Path) -> Command:
        return ["/usr/sbin/mariadbd", "--no-defaults", f"--datadir={data_directory}",
                "--skip-networking", f"--socket={self.runtime_directory}/socket",
                f"--tmpdir={self.runtime_directory}",
                f"--innodb-buffer-pool-size={self.settings.cache_mib}M",
                f"--innodb-log-file-size={self.settings.cache_mib}M",
                f"--innodb-doublewrite={int(not self.settings.has_atomic_pages)}"]

    def make_client_command(self, sql: str | None = None) -> Command:
        return ["mariadb", "--no-defaults", f"--socket={self.runtime_directory}/socket",
                "--user=root", "--batch", "--unbuffered", "--skip-column-names", "test",
                *([] if sql is None else ["--execute", sql])]

    def _make_sysbench_command(self, *arguments: str) -> Command:
        return ["sysbench", "--db-driver=mysql", f"--mysql-socket={self.runtime_directory}/socket",
                "--mysql-user=root", "--mysql-db=test", f"--table-size={self.get_row_count()}",
                *arguments]

    def load_tables(self) -> None:
        run_command(*self._make_sysbench_command("oltp_write_only", "prepare"), timeout_s=TIMEOUT_S)

    def _count_rows(self, index: str) -> int:
        return int(self.run_query(f"SELECT count(*) FROM sbtest1 FORCE INDEX ({index})"))

    def fill_cache(self) -> None:
        for index in SYSBENCH_INDEXES:
            self._count_rows(index)

    def keeps_oltp_invariant(self) -> bool:
        # Each transaction deletes a row and inserts it again.
        return all(self._count_rows(index) == self.get_row_count() for index in SYSBENCH_INDEXES)

    def make_load_command(self, workload: Workload, client_count: int, duration_s: int) -> Command:
        return self._make_sysbench_command(
            f"--threads={client_count}", f"--time={duration_s}", "--percentile=99",
            "--rand-type=uniform",
            "oltp_insert" if workload is Workload.COMMIT else "oltp_write_only", "run")

    def parse_load_result(self, output: str) -> LoadResult:
        return LoadResult(parse_number(r"transactions: +\d+ +\(([\d.]+) per sec", output),
                          parse_number(r"99th percentile: +([\d.]+)", output))
