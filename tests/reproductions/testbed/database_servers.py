"""PostgreSQL and MariaDB with the manual's settings, on Unix sockets."""

import abc
import shutil
import signal
import subprocess
from pathlib import Path

from harness.command import Argument, run_program
from testbed.cluster import Cluster
from testbed.processes import LoggedProcess
from testbed.timing import poll_until

POSTGRESQL_PROGRAMS = Path("/usr/lib/postgresql/15/bin")
NOBODY_ID = 65534
AS_NOBODY = ("setpriv", f"--reuid={NOBODY_ID}", f"--regid={NOBODY_ID}", "--clear-groups", "env",
             "--chdir=/")


def make_private_directory(path: Path) -> Path:
    path.mkdir(mode=0o700, exist_ok=True)
    shutil.chown(path, NOBODY_ID, NOBODY_ID)
    return path


class Server(abc.ABC):
    stop_signal: signal.Signals
    process: LoggedProcess

    def __init__(self, cluster: Cluster, name: str, *flags: Argument):
        self.cluster, self.flags = cluster, flags
        self.runtime_directory = make_private_directory(cluster.root / name)

    @abc.abstractmethod
    def make_setup_command(self, data_directory: Path) -> list[Argument]:
        ...

    @abc.abstractmethod
    def make_server_command(self, data_directory: Path) -> list[Argument]:
        ...

    @abc.abstractmethod
    def make_client_command(self) -> list[Argument]:
        ...

    def try_start(self, data_directory: Path, timeout_s: float = 120) -> bool:
        """Create the database if it is absent. Return whether the server accepts queries."""
        if not data_directory.exists():
            make_private_directory(data_directory)
            run_program(*AS_NOBODY, *self.make_setup_command(data_directory))
        self.process = self.cluster.spawn_process(
            *AS_NOBODY, *self.make_server_command(data_directory), *self.flags)
        return bool(poll_until(lambda: self.process.poll() is not None
                               or self.try_query("SELECT 1").returncode == 0,
                               timeout_s)) and self.process.poll() is None

    def start(self, data_directory: Path) -> None:
        assert self.try_start(data_directory), self.process.read_log()[-3000:]

    def try_query(self, sql: str) -> subprocess.CompletedProcess[str]:
        return run_program(*self.make_client_command(), sql, check=False)

    def run_query(self, sql: str) -> str:
        return run_program(*self.make_client_command(), sql).stdout.strip()

    def stop(self) -> None:
        self.process.send_signal(self.stop_signal)
        assert self.process.wait(120) == 0, self.process.read_log()[-3000:]


class PostgreSql(Server):
    stop_signal = signal.SIGINT

    def make_setup_command(self, data_directory: Path) -> list[Argument]:
        return [POSTGRESQL_PROGRAMS / "initdb", "--data-checksums", "--username=postgres",
                "--auth=trust", "--locale=C", data_directory]

    def make_server_command(self, data_directory: Path) -> list[Argument]:
        return [POSTGRESQL_PROGRAMS / "postgres", "-D", data_directory, "-k",
                self.runtime_directory, "--listen_addresses=", "--full_page_writes=off"]

    def make_tool_command(self, program: str) -> list[Argument]:
        return [POSTGRESQL_PROGRAMS / program, "--host", self.runtime_directory,
                "--username=postgres"]

    def make_client_command(self) -> list[Argument]:
        return [*self.make_tool_command("psql"), "-XqAt", "--dbname=postgres", "--command"]


class MariaDb(Server):
    stop_signal = signal.SIGTERM

    def make_setup_command(self, data_directory: Path) -> list[Argument]:
        return ["mariadb-install-db", "--no-defaults", f"--datadir={data_directory}", "--force",
                "--auth-root-authentication-method=normal", f"--tmpdir={self.runtime_directory}",
                "--innodb-log-file-size=16M"]

    def make_server_command(self, data_directory: Path) -> list[Argument]:
        return ["/usr/sbin/mariadbd", "--no-defaults", f"--datadir={data_directory}",
                "--skip-networking", f"--socket={self.runtime_directory}/socket",
                f"--tmpdir={self.runtime_directory}", "--innodb-doublewrite=0",
                "--innodb-log-file-size=16M"]

    def make_client_command(self) -> list[Argument]:
        return ["mariadb", "--no-defaults", f"--socket={self.runtime_directory}/socket",
                "--user=root", "--batch", "--skip-column-names", "test", "--execute"]
