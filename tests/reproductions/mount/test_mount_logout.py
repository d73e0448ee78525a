"""A mount that was started in a terminal, after that terminal has closed."""

import os
import pty
import time

import pytest

from harness.command import CLEAT
from testbed.cluster import start_cluster
from testbed.mounts import create_file_system
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.timing import poll_until

from testbed.database_servers import PostgreSql


@pytest.mark.parametrize("launcher", ["", "nohup"], ids=["as_in_deployment", "nohup"])
def test_mount_outlives_terminal(launcher):
    """K739: an interactive shell runs `cleat mount db DIRECTORY &`, as step 6 of the deployment
    does, or with `nohup`. PostgreSQL starts on the mount. The terminal then closes, as when an SSH
    connection breaks. Control: the launcher is `setsid`."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    path, log_path = cluster.root / "writer", cluster.root / "mount.log"
    path.mkdir()
    log_path.touch()
    shell_pid, terminal = pty.fork()
    if shell_pid == 0:
        os.execvp("bash", ["bash", "--norc", "+o", "history", "-i"])
    os.write(terminal, f"{'setsid' if IS_CONTROL else launcher} {CLEAT} mount db {path} "
                       f"&> {log_path} &\n".encode())
    assert poll_until(lambda: " ready\n" in log_path.read_text())
    server = PostgreSql(cluster, "server")
    server.start(path / "data")
    server.run_query("CREATE TABLE numbers AS SELECT 1")
    os.close(terminal)
    os.waitpid(shell_pid, 0)
    time.sleep(3)
    insert = server.try_query("INSERT INTO numbers VALUES (2)")
    check_outcome(os.path.ismount(path) and insert.returncode == 0,
                  f"expected a mount and a commit; got ismount={os.path.ismount(path)}, "
                  f"{insert.stderr[-160:]!r}, and the log line "
                  f"{log_path.read_text().splitlines()[-1]!r}")
