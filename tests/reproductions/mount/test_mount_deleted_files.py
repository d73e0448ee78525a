"""When a writer deletes the files that have lost their names."""

import os
import signal
import time
from pathlib import Path

from harness.files import open_descriptor
from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import pause_processes, resume_processes
from testbed.timing import poll_until
from testbed.units import MIB

FILE_SIZE = 6 << 30
DELETION_TIMEOUT_S = 45


def get_used_mib(path: Path) -> int:
    usage = os.statvfs(path)
    return (usage.f_blocks - usage.f_bfree) * usage.f_frsize // MIB


def describe_call(function) -> object:
    try:
        return function()
    except OSError as error:
        return error.strerror


def allocate_file(path: Path) -> str:
    with open_descriptor(path, os.O_WRONLY | os.O_CREAT) as descriptor:
        os.posix_fallocate(descriptor, 0, FILE_SIZE)
    return "success"


def test_promoted_mount_keeps_deleted_file():
    """K735: a reader looks a file up, the writer renames it, and the reader is promoted and deletes
    it. Control: the reader does not look the old name up."""
    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer")
    path, _ = start_mount(cluster, "reader", "--read-only")
    allocate_file(writer_path / "old")
    if not IS_CONTROL:
        (path / "old").stat()
    (writer_path / "old").rename(writer_path / "new")
    cluster.run("promote", path)
    (path / "new").unlink()
    poll_until(lambda: get_used_mib(path) == 0, DELETION_TIMEOUT_S)
    actual = (os.listdir(path), get_used_mib(path),
              describe_call(lambda: allocate_file(path / "next")))
    check_outcome(actual == ([], 0, "success"),
                  "expected no file, 0 used MiB and a successful fallocate of 6 GiB; got "
                  f"{actual} after {DELETION_TIMEOUT_S} s")


def test_reader_of_former_file_system_blocks_deletions():
    """K735: a reader stays mounted through `mkfs --force`, and the next writer deletes a file.
    Control: the reader is mounted after the `mkfs`."""
    cluster = start_cluster()
    create_file_system(cluster)
    if not IS_CONTROL:
        start_mount(cluster, "reader", "--read-only")
    cluster.run("mkfs", "db", "--force")
    if IS_CONTROL:
        start_mount(cluster, "reader", "--read-only")
    path, _ = start_mount(cluster, "writer")
    write_and_sync(path / "file", b"x" * 32 * MIB)
    (path / "file").unlink()
    poll_until(lambda: get_used_mib(path) == 0, DELETION_TIMEOUT_S)
    check_outcome(get_used_mib(path) == 0,
                  f"expected 0 used MiB; got {get_used_mib(path)} after {DELETION_TIMEOUT_S} s")


def test_promoted_mount_cannot_rename_moved_directory():
    """K735: a reader looks a directory up, the writer moves it, and the promoted reader moves it
    again by its new path. Control: the reader does not look the old path up."""
    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer")
    path, _ = start_mount(cluster, "reader", "--read-only")
    for name in ("first", "second", "third", "first/moved"):
        (writer_path / name).mkdir()
    if not IS_CONTROL:
        (path / "first/moved").stat()
    (writer_path / "first/moved").rename(writer_path / "second/moved")
    cluster.run("promote", path)
    results = [describe_call(lambda: os.rename(path / source / "moved", path / target / "moved"))
               for source, target in [("second", "third"), ("third", "second")] * 2]
    check_outcome(results == [None] * 4, f"expected 4 renames without an error; got {results}")


def test_new_leader_forgets_deleted_file_of_paused_reader():
    """K736: a reader with a deleted file open is paused for 23 s, and the leading controller stops.
    Control: the leader stays."""
    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer")
    path, reader = start_mount(cluster, "reader", "--read-only")
    write_and_sync(writer_path / "file", b"rows")
    descriptor = os.open(path / "file", os.O_RDONLY)
    (writer_path / "file").unlink()
    leader_pid = cluster.get_pid(cluster.get_leader())
    time.sleep(3)
    resume_time = time.monotonic() + 23
    pause_processes([reader.pid])
    if not IS_CONTROL:
        os.kill(leader_pid, signal.SIGTERM)
    time.sleep(resume_time - time.monotonic())
    resume_processes([reader.pid])
    result = describe_call(lambda: os.pread(descriptor, 16, 0))
    check_outcome(result == b"rows", f"expected b'rows' after a pause of 23 s; got {result}")
