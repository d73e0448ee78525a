"""A lock on a mount excludes the writer's processes, or fails."""

import concurrent.futures
import contextlib
import errno
import fcntl
import os
import sqlite3
import struct
import subprocess
import sys
from typing import Callable

import pytest

from harness.cluster import Cluster
from harness.command import COMMAND_TIMEOUT_S, run_program
from harness.files import get_errno, open_descriptor, write_durably
from harness.mount import CAN_MOUNT, Mount, mount_volume

pytestmark = pytest.mark.skipif(not CAN_MOUNT, reason="needs access to /dev/fuse")

LOCK_STRUCT = struct.Struct("hhqqi4x")


def call_fcntl(descriptor: int, command: int, lock_type: int, offset: int = 0,
               length: int = 0) -> tuple[int, int, int]:
    """Return the type, offset and length that the call leaves in its argument."""
    request = LOCK_STRUCT.pack(lock_type, os.SEEK_SET, offset, length, 0)
    lock_type, _, offset, length, _ = LOCK_STRUCT.unpack(fcntl.fcntl(descriptor, command, request))
    return lock_type, offset, length


def list_lock_errors(descriptor: int) -> set[int | None]:
    commands = (fcntl.F_GETLK, fcntl.F_SETLK, fcntl.F_SETLKW, fcntl.F_OFD_GETLK, fcntl.F_OFD_SETLK)
    errors = {get_errno(call_fcntl, descriptor, command, fcntl.F_RDLCK) for command in commands}
    return errors | {get_errno(fcntl.flock, descriptor, fcntl.LOCK_SH)}


def test_reader_refuses_locks(writer: Mount, reader: Mount) -> None:
    with contextlib.closing(sqlite3.connect(writer.path / "db", isolation_level=None)) as database:
        database.executescript("PRAGMA synchronous=EXTRA; CREATE TABLE items(data)")
    with open_descriptor(reader.path / "db", os.O_RDONLY) as descriptor:
        assert list_lock_errors(descriptor) == {errno.ENOLCK}
    uri = f"file:{reader.path / 'db'}?mode=ro"
    with contextlib.closing(sqlite3.connect(uri, uri=True, timeout=0)) as database, \
            pytest.raises(sqlite3.OperationalError, match="locked"):
        database.execute("SELECT count(*) FROM items")


def test_fenced_writer_refuses_locks(shared_cluster: Cluster, volume: str, writer: Mount) -> None:
    write_durably(writer.path / "file", b"")
    with concurrent.futures.ThreadPoolExecutor(1) as executor, \
            open_descriptor(writer.path / "file") as waiter, \
            open_descriptor(writer.path / "file") as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        wait = executor.submit(get_errno, fcntl.flock, waiter, fcntl.LOCK_EX)
        with mount_volume(shared_cluster.config, volume):
            fcntl.flock(holder, fcntl.LOCK_UN)
            assert wait.result(COMMAND_TIMEOUT_S) == errno.EIO
            assert list_lock_errors(holder) == {errno.EIO}
    assert writer.terminate() == 1


def test_range_locks_split_and_merge(writer: Mount) -> None:
    with open_descriptor(writer.path / "file") as holder, \
            open_descriptor(writer.path / "file") as other:
        def find_conflict(offset: int) -> tuple[int, int, int]:
            return call_fcntl(other, fcntl.F_OFD_GETLK, fcntl.F_WRLCK, offset, 1)

        call_fcntl(holder, fcntl.F_OFD_SETLK, fcntl.F_WRLCK)
        call_fcntl(holder, fcntl.F_OFD_SETLK, fcntl.F_RDLCK, 10, 5)
        assert [find_conflict(offset) for offset in (9, 10, 15)] == [
            (fcntl.F_WRLCK, 0, 10), (fcntl.F_RDLCK, 10, 5), (fcntl.F_WRLCK, 15, 0)]
        call_fcntl(other, fcntl.F_OFD_SETLK, fcntl.F_RDLCK, 10, 5)
        assert get_errno(call_fcntl, holder, fcntl.F_OFD_SETLK, fcntl.F_WRLCK) == errno.EAGAIN
        call_fcntl(other, fcntl.F_OFD_SETLK, fcntl.F_UNLCK)
        call_fcntl(holder, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, 10, 5)
        assert find_conflict(10) == (fcntl.F_WRLCK, 0, 0)
        fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)


@pytest.mark.sanitizers
@pytest.mark.parametrize("take_lock", [
    lambda descriptor: fcntl.flock(descriptor, fcntl.LOCK_EX),
    lambda descriptor: call_fcntl(descriptor, fcntl.F_OFD_SETLKW, fcntl.F_WRLCK)],
    ids=["flock", "ofd"])
def test_close_grants_lock_to_waiter(writer: Mount, take_lock: Callable[[int], object]) -> None:
    with concurrent.futures.ThreadPoolExecutor(1) as executor, \
            open_descriptor(writer.path / "file") as waiter:
        with open_descriptor(writer.path / "file") as holder:
            take_lock(holder)
            wait = executor.submit(take_lock, waiter)
            assert not concurrent.futures.wait([wait], timeout=0.2).done
        wait.result(COMMAND_TIMEOUT_S)


@pytest.mark.sanitizers
def test_signal_ends_wait_for_lock(writer: Mount) -> None:
    with open_descriptor(writer.path / "file") as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        waiter = run_program("flock", "--timeout", "0.2", writer.path / "file", "true", check=False)
        assert waiter.returncode == 1


def test_deadlock_is_refused(writer: Mount) -> None:
    script = ("import fcntl, sys; file = open(sys.argv[1], 'r+'); "
              "fcntl.lockf(file, fcntl.LOCK_EX, 1, 1); print(flush=True); "
              "fcntl.lockf(file, fcntl.LOCK_EX, 1, 0)")
    with open_descriptor(writer.path / "file") as descriptor:
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 0)
        with subprocess.Popen([sys.executable, "-c", script, writer.path / "file"],
                              stdout=subprocess.PIPE) as child:
            assert child.stdout is not None and child.stdout.readline()
            error = None
            try:
                fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 1)
            except OSError as failure:
                error = failure.errno
            fcntl.lockf(descriptor, fcntl.LOCK_UN)
    assert (error, child.returncode) in ((errno.EDEADLK, 0), (None, 1))
