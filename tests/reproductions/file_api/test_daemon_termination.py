"""The file library's behavior when its daemon stops."""

import ctypes
import select
import signal
import socket
import time

from harness.command import BUILD_DIRECTORY, CLEAT
from testbed.cluster import start_cluster
from testbed.file_daemon import start_file_daemon
from testbed.mounts import create_file_system
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import get_program
from testbed.timing import poll_until

ROUND_COUNT = 15
RESTART_COUNT = 60


def test_queue_user_survives_termination_of_daemon():
    """K726: trigger: SIGTERM to `cleat files` while a process keeps 256 writes in a file queue. An
    IOPS limit keeps them in progress for about 0.1 s on any machine. Control: SIGKILL, after which
    the daemon publishes no further reply."""
    cluster = start_cluster()
    create_file_system(cluster)
    cluster.run("volume", "limit", "db", "--iops", 2000)
    program = get_program("write_through_queue")
    failures = []
    for _ in range(ROUND_COUNT):
        socket_path, daemon = start_file_daemon(cluster, "writer")
        client = cluster.spawn_process(program, socket_path)
        client.wait_until_ready(lambda: "running" in client.read_log())
        daemon.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
        daemon.wait(30)
        outcome = f"exit status {client.wait(30)}: {client.get_last_log_line()}"
        log_step(outcome)
        if client.returncode != 0:
            failures.append(outcome)
    check_outcome(not failures, f"""expected each client to get CLEAT_DISCONNECTED and exit with 0;
                  {len(failures)} of {ROUND_COUNT} did not: {failures[:1]}""")


def test_daemon_starts_at_once_after_kill():
    """K736: trigger: `cleat files` is killed with 500 attached handles, and is started again as
    soon as its process has been reaped. Control: the start follows 1 s later."""
    cluster = start_cluster()
    create_file_system(cluster)
    library = ctypes.CDLL(str(BUILD_DIRECTORY / "lib" / "libcleat.so"))
    socket_path, daemon = start_file_daemon(cluster, "reader", "--read-only")
    failures = []
    for _ in range(RESTART_COUNT):
        handles = [ctypes.c_void_p() for _ in range(500)]
        for handle in handles:
            assert library.cleat_attach_filesystem(bytes(socket_path), 0, ctypes.byref(handle)) == 0
        daemon.kill()
        daemon.wait()
        time.sleep(1 if IS_CONTROL else 0)
        try:
            _, daemon = start_file_daemon(cluster, "reader", "--read-only")
        except AssertionError as error:
            assert "is in use" in str(error)
            failures.append(str(error).partition("is not ready: ")[2])
            time.sleep(2)
            _, daemon = start_file_daemon(cluster, "reader", "--read-only")
        for handle in handles:
            library.cleat_detach_filesystem(handle)
    check_outcome(not failures, f"""expected each start to succeed; {len(failures)} of
                  {RESTART_COUNT} failed: {failures[:1]}""")


def test_start_waits_for_socket_of_ended_process():
    """K736: trigger: the socket of the previous daemon accepts connections until the first one
    arrives, as while the kernel ends that process. Control: it is closed before the start."""
    cluster = start_cluster()
    create_file_system(cluster)
    socket_path = cluster.root / "db.sock"
    with socket.create_server(str(socket_path), family=socket.AF_UNIX) as listener:
        if IS_CONTROL:
            listener.close()
        daemon = cluster.spawn_process(CLEAT, "files", "db", "--socket", socket_path)
        assert IS_CONTROL or select.select([listener], [], [], 60)[0]
    poll_until(lambda: daemon.poll() is not None or "serving the files" in daemon.read_log())
    check_outcome("serving the files" in daemon.read_log(),
                  f"expected the daemon to start; got {daemon.get_last_log_line()}")
