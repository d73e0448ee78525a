"""Synced data on `cleat mount`."""

import ctypes
import errno
import fcntl
import os
import signal
import subprocess
import time

import pytest

from harness.command import run_program
from harness.files import sync_path
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.disks import restart_on_disk
from testbed.mounts import OWN_PID_NAMESPACE, create_file_system, start_mount, write_and_sync
from testbed.outcome import IS_CONTROL, BugReproduced, check_outcome
from testbed.processes import get_program, pause_processes, resume_processes, start_python
from testbed.timing import poll_until
from testbed.units import MIB

SQLITE_SOURCE = """
import sqlite3, sys
connection = sqlite3.connect(sys.argv[1], isolation_level=None)
for line in sys.stdin:
    try:
        print(connection.execute(line).fetchall())
    except sqlite3.Error as error:
        print("error:", error)
"""


def test_sqlite_wal_index_rolls_back():
    """K67: SQLite commits in WAL mode, and the mount's lease lapses once while the cluster is full.
    Control: the cluster is not full."""
    cluster = start_cluster()
    for name in CHUNKSERVERS:
        restart_on_disk(cluster, name, 330)
    create_file_system(cluster)
    path, mount = start_mount(cluster, "data")
    client = start_python(SQLITE_SOURCE, path / "ledger.db")

    def run_sql(statement):
        print(statement, file=client.stdin)
        result = client.stdout.readline().strip()
        assert not result.startswith("error"), f"{statement}: {result}"
        return result

    def pause_mount():
        pause_processes([mount.pid])
        time.sleep(0.3)
        resume_processes([mount.pid])
        time.sleep(0.5)

    def commit_rows(values):
        for value in values:
            run_sql(f"INSERT INTO entries VALUES ({value})")

    for statement in (
        "PRAGMA locking_mode = EXCLUSIVE", "PRAGMA journal_mode = WAL", "PRAGMA synchronous = FULL",
        "CREATE TABLE entries(value)",
    ):
        run_sql(statement)
    commit_rows(range(100))
    if not IS_CONTROL:
        result = run_program(
            "dd", "if=/dev/urandom", f"of={path / 'export'}", "bs=1M", "count=600", check=False
        )
        assert "No space" in result.stderr, result.stderr
    pause_mount()
    if not IS_CONTROL:
        (path / "export").unlink()
        probe = ["dd", "if=/dev/urandom", f"of={path / 'probe'}", "bs=4k", "count=1", "conv=fsync"]
        assert poll_until(
            lambda: run_program(*probe, check=False).returncode == 0, interval_s=0.5
        ), "no space after the deletion"
    commit_rows(range(100, 110))
    client.stdin.close()
    client.wait(20)
    row_count = int(
        run_program("sqlite3", path / "ledger.db",
                    "PRAGMA locking_mode = EXCLUSIVE; SELECT count(*) FROM entries"
                    ).stdout.split()[-1]
    )
    summary = f"expected 110 committed rows, got {row_count}; no SQLite call failed"
    check_outcome(row_count == 110, summary)


def test_stopped_mount_unmounts_successor():
    """K68: a lazily unmounted mount gets SIGTERM after another was mounted on its directory.
    Control: SIGKILL."""
    cluster = start_cluster()
    create_file_system(cluster)
    path, old_mount = start_mount(cluster, "data")
    write_and_sync(path / "server.log", b"started\n")
    holder = start_python(
        "import sys; file = open(sys.argv[1]); print('open'); input()", path / "server.log"
    )
    holder.stdout.readline()
    run_program("fusermount3", "-uz", path)
    _, new_mount = start_mount(cluster, "data")

    def commit_row(value):
        run_program(
            "sqlite3", path / "ledger.db",
            "PRAGMA synchronous = FULL; CREATE TABLE IF NOT EXISTS entries(value); INSERT INTO"
            f" entries VALUES ({value})",
        )

    for value in range(5):
        commit_row(value)
    old_mount.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
    old_mount.wait(40)
    time.sleep(1)
    state = (
        f"directory mounted: {os.path.ismount(path)}, exit status of the new mount:"
        f" {new_mount.poll()}"
    )
    for value in range(5, 10):
        commit_row(value)
    reader_path, _ = start_mount(cluster, "reader", "--read-only")
    row_count = int(
        run_program(
            "sqlite3", f"file:{reader_path}/ledger.db?immutable=1", "SELECT count(*) FROM entries"
        ).stdout
    )
    check_outcome(
        row_count == 10, f"expected 10 committed rows in the volume, got {row_count} ({state})"
    )


@pytest.mark.parametrize("variant", ["ignore-syncfs", "mount-namespace"])
def test_unmount_returns_before_sync(variant):
    """K70, K301: the volume is mounted again as soon as `fusermount3 -u` returns. The old mount has
    --ignore-syncfs, or a copy in another mount namespace. Control: neither."""
    cluster = start_cluster()
    create_file_system(cluster)
    cluster.run("volume", "limit", "db", "--bandwidth", "20MiB")
    flags = ["--ignore-syncfs"] if variant == "ignore-syncfs" and not IS_CONTROL else []
    path, _ = start_mount(cluster, "old", *flags)
    if variant == "mount-namespace" and not IS_CONTROL:
        holder = cluster.spawn_process("unshare", "--mount", "sh", "-c", "echo started; sleep 120")
        holder.wait_until_ready(lambda: "started" in holder.read_log())
    contents = {f"file{index}": os.urandom(2 * MIB) for index in range(12)}
    for name, data in contents.items():
        (path / name).write_bytes(data)
    start = time.monotonic()
    run_program("fusermount3", "-u", path)
    unmount_s = time.monotonic() - start
    path, _ = start_mount(cluster, "new")
    intact_count = sum(
        (path / name).exists() and (path / name).read_bytes() == data
        for name, data in contents.items()
    )
    state = f"fusermount3 -u exited with 0 after {unmount_s:.2f} s"
    check_outcome(
        intact_count == len(contents),
        f"expected {len(contents)} intact files, got {intact_count} ({state})",
    )


def start_throttled_mount(launcher=()):
    """The mount writes behind on any kernel, and its queue drains at 8 MiB/s."""
    cluster = start_cluster()
    create_file_system(cluster)
    cluster.run("volume", "limit", "db", "--bandwidth", "8MiB")
    return cluster, *start_mount(cluster, "old", "--ignore-syncfs", launcher=launcher)


def check_size_after_kill(cluster, mount, name, expected_bytes):
    mount.kill()
    mount.wait()
    size_bytes = (start_mount(cluster, "new")[0] / name).stat().st_size
    check_outcome(size_bytes == expected_bytes,
                  f"expected {expected_bytes} bytes in {name}, got {size_bytes}")


@pytest.mark.parametrize("variant", ["known-caller", "known-worker", "unknown-caller",
                                     "unknown-worker"])
def test_closed_direct_descriptor_loses_writes(variant):
    """K340: io_uring writes through a direct descriptor, and the mount is killed after its close.
    An unknown caller is outside the mount's PID namespace. A worker variant has O_NONBLOCK, and so
    no poll. Control: the process also closes an ordinary descriptor after the write."""
    cluster, path, mount = start_throttled_mount(
        OWN_PID_NAMESPACE if variant.startswith("unknown") else ())
    flags = os.O_WRONLY | os.O_CREAT | (os.O_NONBLOCK if variant.endswith("worker") else 0)
    output = run_program(get_program("transfer_at_position"), path / "file", flags, "write",
                         12 * MIB, *([] if IS_CONTROL else ["close"]), "registered").stdout
    result = int(output.split()[-2])
    if result == -errno.EINVAL and "without O_DIRECT: false" in mount.read_log():
        pytest.skip("needs a kernel that advances the offset of io_uring calls")
    assert result == 12 * MIB
    check_size_after_kill(cluster, mount, "file", result)


def test_copy_ignores_direct_flag_of_fcntl():
    """K300: the mount is killed after `copy_file_range` to a descriptor that got O_DIRECT from
    `fcntl`. Control: from `open`."""
    cluster, path, mount = start_throttled_mount()
    write_and_sync(path / "source", os.urandom(4 * MIB))
    source = os.open(path / "source", os.O_RDONLY)
    target = os.open(path / "target", os.O_WRONLY | os.O_CREAT | (os.O_DIRECT if IS_CONTROL else 0))
    fcntl.fcntl(target, fcntl.F_SETFL, os.O_DIRECT)
    while os.copy_file_range(source, target, 4 * MIB):
        pass
    check_size_after_kill(cluster, mount, "target", 4 * MIB)


@pytest.mark.parametrize("variant", ["overwrite", "punch"])
def test_write_through_loses_modification_time(variant):
    """K200: a mount without a loop device writes through. It is killed after a change of an open
    file, which does not change the size, and a `syncfs`. Control: after an `fsync`."""
    cluster = start_cluster()
    create_file_system(cluster)
    run_program("mount", "--bind", "/dev/null", "/dev/loop-control")
    path, mount = start_mount(cluster, "old")
    assert "syncfs" in mount.read_log(), mount.read_log()
    write_and_sync(path / "file", b"old data")
    os.utime(path / "file", (1, 1))
    descriptor = os.open(path / "file", os.O_WRONLY)
    libc = ctypes.CDLL(None)  # A child process would close its copy of the descriptor.
    if variant == "overwrite":
        os.pwrite(descriptor, bytes(3), 0)
    else:
        punch_mode = 3  # FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE
        assert libc.fallocate(descriptor, punch_mode, ctypes.c_long(0), ctypes.c_long(3)) == 0
    assert (libc.fsync if IS_CONTROL else libc.syncfs)(descriptor) == 0
    expected_time_ns = os.fstat(descriptor).st_mtime_ns
    mount.kill()
    mount.wait()
    path, _ = start_mount(cluster, "new")
    assert (path / "file").read_bytes() == bytes(3) + b" data"
    time_ns = (path / "file").stat().st_mtime_ns
    check_outcome(time_ns == expected_time_ns,
                  f"expected the modification time {expected_time_ns}; got {time_ns}")


def test_snapshot_exceeds_log_quarter():
    """K74: the metadata of a file system exceeds a quarter of `log_size`. Control: a larger log."""
    file_count = 90_000
    cluster = start_cluster("--log-size", "64MiB" if IS_CONTROL else "16MiB")
    create_file_system(cluster)
    path, mount = start_mount(cluster, "first")
    try:
        for index in range(file_count):
            os.mknod(path / f"relation_{index:010}")
        sync_path(path)
    except OSError as error:
        raise BugReproduced(
            f"expected {file_count} files, got {errno.errorcode[error.errno]} at file"
            f" {index} ({mount.get_last_log_line()})"
        )


def test_killed_writer_tears_page():
    """K118: a process is killed during a direct AIO write of one page, whose buffer needs page
    faults. Control: it reads the buffer first."""
    process_count = 6
    cluster = start_cluster()
    create_file_system(cluster)
    path, _ = start_mount(cluster, "data")
    program = get_program("kill_during_write")
    processes = [
        subprocess.Popen(
            [program, path / f"table-{index}", "60", str(int(IS_CONTROL))], stdout=subprocess.PIPE
        )
        for index in range(process_count)
    ]
    torn_count, kill_count = map(
        sum, zip(*(map(int, process.communicate()[0].split()) for process in processes))
    )
    summary = f"expected no torn page, got {torn_count} in {kill_count} kills"
    check_outcome(torn_count == 0, summary)


LOCK_SOURCE = """
import fcntl, sys
with open(sys.argv[1], "w") as file:
    while True:
        fcntl.lockf(file, fcntl.LOCK_EX)
"""


@pytest.mark.parametrize("method", ["pwrite", "aio", "aio-thread", "aio-thread-exit", "io_uring",
                                    "io_uring-thread-exit", "io_uring-thread-exec"])
def test_killed_pwrite_tears_page(method):
    """K160: a process is killed during a write of one page, whose buffer needs a major page fault,
    while lock requests keep the mount busy. Control: it reads the buffer first."""
    cluster = start_cluster()
    create_file_system(cluster)
    cluster.config.write_text(cluster.config.read_text().replace("polling = false\n", ""))
    path, _ = start_mount(cluster, "data")
    program = get_program("kill_during_page_fault")
    for index in range(2):
        start_python(LOCK_SOURCE, path / f"lock-{index}")
    processes = [
        subprocess.Popen(
            [program, path / f"table-{index}", "20", str(int(IS_CONTROL)), "/var/tmp", method],
            stdout=subprocess.PIPE,
        )
        for index in range(3)
    ]
    counts = [process.communicate()[0].split() for process in processes]
    torn_count, kill_count = (sum(int(row[index]) for row in counts) for index in range(2))
    summary = f"expected no torn page, got {torn_count} in {kill_count} kills"
    check_outcome(torn_count == 0, summary)


OVERSIZED_WRITE_SOURCE = """
import os, sys
os.setgid(65534); os.setuid(65534)
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.ftruncate(descriptor, 1 << 50)
try:
    print(os.pwrite(descriptor, b"x" * 8192, (1 << 50) - 4096))
except OSError as error:
    print(error)
"""


def test_refused_write_fails_whole_mount():
    """K145: a user writes across the size limit of a file whose name ends with -shm. Control:
    another name."""
    cluster = start_cluster()
    create_file_system(cluster)
    path, mount = start_mount(cluster, "writer")
    (path / "tmp").mkdir()
    (path / "tmp").chmod(0o1777)
    result = (
        start_python(OVERSIZED_WRITE_SOURCE, path / "tmp" / ("x" if IS_CONTROL else "x-shm"))
        .stdout.read()
        .strip()
    )
    try:
        write_and_sync(path / "table", b"row")
    except OSError as error:
        raise BugReproduced(
            f"expected another user's commit to succeed after `{result}`, got {error}; log:"
            f" {mount.get_last_log_line()}"
        )


def test_killed_submitter_confirms_lost_write():
    """K197: during an outage, a process submits an O_DSYNC write to an io_uring that it shares with
    its parent, and is killed. The mount is then killed. Control: only the mount is."""
    page_bytes = 16384
    cluster = start_cluster()
    create_file_system(cluster)
    path, mount = start_mount(cluster, "old")
    write_and_sync(path / "log", b"o" * page_bytes)
    program = get_program("kill_ring_submitter")
    start_path = cluster.root / "start"
    application = cluster.spawn_process(program, path / "log", start_path, int(not IS_CONTROL))
    application.wait_until_ready(lambda: "started" in application.read_log())
    cluster.kill_nodes(CHUNKSERVERS)
    start_path.touch()
    poll_until(lambda: application.poll() is not None, 5)
    is_confirmed = f"result {page_bytes}" in application.read_log()
    mount.kill()
    mount.wait(20)
    cluster.try_start_nodes(CHUNKSERVERS)
    is_stored = (start_mount(cluster, "new")[0] / "log").read_bytes() == b"n" * page_bytes
    check_outcome(
        is_stored or not is_confirmed,
        f"expected a confirmed O_DSYNC write to be stored; is_confirmed={is_confirmed},"
        f" is_stored={is_stored}, and the application printed {application.read_log()!r}",
    )
