"""A mount that is killed or terminated, and its callers."""

import contextlib
import ctypes
import fcntl
import os
import signal
import struct
import subprocess
import termios
import time

import pytest

from harness.command import CLEAT, run_program
from testbed.client import Volume
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.mounts import (
    create_file_system, start_mount, start_reader, wait_until_blocked_on_mount, write_and_sync,
    write_fragments)
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import get_program, get_thread_states, pause_processes, start_python
from testbed.timing import poll_until
from testbed.units import MIB

MNT_FORCE = 1
# The kernel accesses the mapping, and so reports EFAULT instead of SIGBUS.
PAGE_READ_SOURCE = """
import errno, mmap, os, sys, time
descriptor, output = os.open(sys.argv[1], os.O_RDONLY), os.memfd_create("output")
mapping = sys.argv[2] == "mmap" and mmap.mmap(descriptor, 8192, mmap.MAP_PRIVATE, mmap.PROT_READ)
print("started")
for _ in range(100_000):
    try:
        assert not mapping or os.pwrite(output, mapping, 0) == 0
    except OSError as error:
        assert error.errno == errno.EFAULT
    os.pread(descriptor, 8192, 0)
    time.sleep(0.0001)
"""


PAGE_WRITE_SOURCE = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY)
print("started")
for _ in range(1_000_000):
    os.pwrite(descriptor, os.urandom(8192), 0)
"""


def test_killed_mount_never_exits():
    """K33: a mount is killed while one process writes a page that another has mapped. Control: the
    other uses pread."""
    kill_count = 30
    cluster = start_cluster()
    create_file_system(cluster)
    for kill_number in range(1, kill_count + 1):
        path, mount = start_mount(cluster, f"data{kill_number}")
        write_and_sync(path / "table", os.urandom(8192))
        clients = [
            start_python(PAGE_READ_SOURCE, path / "table", "pread" if IS_CONTROL else "mmap"),
            start_python(PAGE_WRITE_SOURCE, path / "table"),
        ]
        for client in clients:
            client.stdout.readline()
        time.sleep(0.2)
        mount.kill()
        has_ended = poll_until(
            lambda: all(process.poll() is not None for process in [mount, *clients]), 15, 0.01
        )
        check_outcome(
            has_ended,
            "expected the mount and its callers to end within 15 s of SIGKILL number"
            f" {kill_number}; its thread states are {get_thread_states(mount.pid)}",
        )
        run_program("fusermount3", "-uz", path)


PAGE_FAULT_SOURCE = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
input("mapped\\n")
print(mapping[0])
"""


@pytest.mark.no_control
@pytest.mark.parametrize("file_name", ["table", "db-shm"])
def test_page_fault_ends_with_killed_mount(file_name):
    """K33: a page fault waits for a paused mount, which is then killed."""
    cluster = start_cluster()
    create_file_system(cluster)
    path, mount = start_mount(cluster, "data")
    write_and_sync(path / file_name, os.urandom(4 * MIB))
    client = start_python(PAGE_FAULT_SOURCE, path / file_name)
    client.stdout.readline()
    pause_processes([mount.pid])
    print(file=client.stdin)
    wait_until_blocked_on_mount(client.pid)
    mount.kill()
    check_outcome(poll_until(lambda: client.poll() is not None, 15),
                  "expected the caller to end within 15 s of SIGKILL to the mount")


@pytest.mark.no_control
@pytest.mark.parametrize("variant", ["forced-unmount", "killed-mount", "killed-caller"])
def test_passthrough_read_ends_during_outage(variant):
    """K14: a read that waits on a reader's second FUSE connection ends as any other call does."""
    cluster = start_cluster()
    create_file_system(cluster)
    write_and_sync(start_mount(cluster, "writer")[0] / "table", os.urandom(8192))
    path, mount = start_reader(cluster)
    client = start_python(PAGE_READ_SOURCE, path / "table", "pread")
    client.stdout.readline()
    pause_processes([cluster.get_pid(name) for name in CHUNKSERVERS])
    time.sleep(0.5)
    assert client.poll() is None
    if variant == "forced-unmount":
        assert ctypes.CDLL(None).umount2(bytes(path), MNT_FORCE) != 0, "the mount was not busy"
    else:
        (mount if variant == "killed-mount" else client).kill()
    check_outcome(poll_until(lambda: client.poll() is not None, 15),
                  "expected the caller to end within 15 s")


WRITE_AND_SYNC_SOURCE = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY)
input("open\\n")
for _ in range(10):
    os.pwrite(descriptor, b"b" * 16, 100)
os.fsync(descriptor)
"""


def test_mount_exceeds_termination_timeout():
    """K33: a mount gets SIGTERM while an fsync waits for an outage. Control: nothing is written."""
    cluster = start_cluster("--controllers", "1")
    create_file_system(cluster)
    path, mount = start_mount(cluster, "mount")
    write_and_sync(path / "file", b"a" * MIB)
    program = start_python(WRITE_AND_SYNC_SOURCE, path / "file")
    assert program.stdout.readline() == "open\n"
    names = ["chunkserver-1", "chunkserver-2"]
    for pid in [cluster.get_pid(name) for name in names]:
        os.kill(pid, signal.SIGKILL)
    if not IS_CONTROL:
        time.sleep(0.01)
        program.stdin.write("\n")
    time.sleep(2)
    mount.terminate()
    has_exited = poll_until(lambda: mount.poll() is not None, 35)
    check_outcome(
        has_exited,
        "expected an exit within 30 s of SIGTERM; after at most 35 s, the exit status is"
        f" {mount.poll()}, and the log ends with: {mount.get_last_log_line()}",
    )


def test_clean_unmount_fails_during_trim():
    """K148: a file system with fragmented free space is mounted, unmounted, and mounted elsewhere
    at once. Control: after the first process has exited."""
    cluster = start_cluster()
    create_file_system(cluster)
    path, mount = start_mount(cluster, "first")
    write_fragments([path / "deleted", path / "kept"], 10_000)
    (path / "deleted").unlink()
    run_program("umount", path)
    assert mount.wait(40) == 0
    exit_statuses, last_error = [], ""
    path, mount = start_mount(cluster, "mount")
    for index in range(8):
        run_program("umount", path)
        if IS_CONTROL:
            mount.wait(40)
        path, successor = start_mount(cluster, f"mount{index}")
        exit_statuses.append(mount.wait(40))
        last_error = mount.get_last_log_line() if exit_statuses[-1] else last_error
        mount = successor
    summary = f"expected exit status 0 after each unmount, got {exit_statuses}: {last_error}"
    check_outcome(not any(exit_statuses), summary)


def get_cached_size(descriptor):
    return struct.unpack("i", fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)))[0]


@pytest.mark.parametrize("variant", ["terminate", "kill"])
def test_ending_mount_reports_huge_file_size(variant):
    """K149, K302: processes ask for the size of an open file in a loop while the mount is
    terminated or killed. Control: they end first."""
    round_count = 20
    cluster = start_cluster()
    create_file_system(cluster)
    program = get_program("poll_file_size")
    wrong_answers = []
    for index in range(round_count):
        path, mount = start_mount(cluster, f"writer{index}")
        write_and_sync(path / "table", b"x" * 8192)
        clients = [
            subprocess.Popen(
                [program, path / "table", call, "1" if IS_CONTROL else "5"], stdout=subprocess.PIPE,
                text=True,
            )
            for call in ("lseek", "fstat")
        ]
        for client in clients:
            client.stdout.readline()
            if IS_CONTROL:
                client.wait()
        descriptor = os.open(path / "table", os.O_RDONLY)
        time.sleep(0.1)
        mount.send_signal(signal.SIGKILL if variant == "kill" else signal.SIGTERM)
        wrong_answers += filter(None, [client.stdout.read() for client in clients])
        mount.wait(40)
        # This is the size that a call returns if it was delayed after its check of the attributes.
        cached_size = get_cached_size(descriptor)
        wrong_answers += [f"FIONREAD {cached_size}"] * (cached_size != 8192 and not IS_CONTROL)
    summary = (
        f"expected 8192 or an error, got {len(wrong_answers)} wrong sizes in {round_count} stops:"
        f" {sorted(set(wrong_answers))}"
    )
    check_outcome(not wrong_answers, summary)


def test_fenced_mount_raises_cached_size():
    """K302: a mount with an open file is fenced. FIONREAD returns the size that lseek or fstat
    would, if it were preempted after its check of the attributes. Control: no fence."""
    cluster = start_cluster()
    create_file_system(cluster)
    path, _ = start_mount(cluster, "writer")
    write_and_sync(path / "table", b"x" * 8192)
    descriptor = os.open(path / "table", os.O_RDONLY)
    if not IS_CONTROL:
        Volume(is_writer=True).close_volume()
    has_changed = poll_until(lambda: get_cached_size(descriptor) != 8192, 1 if IS_CONTROL else 30)
    check_outcome(not has_changed, f"expected a size of 8192, got {get_cached_size(descriptor)}")


def test_blocked_stderr_prevents_error_exit():
    """K156: a fenced mount whose stderr pipe is full gets SIGTERM. Control: the pipe is empty."""
    timeout_s = 35
    cluster = start_cluster()
    create_file_system(cluster)
    path = cluster.root / "writer"
    path.mkdir()
    read_end, write_end = os.pipe()
    mount = subprocess.Popen([CLEAT, "mount", "db", path], stderr=write_end)
    while b"ready" not in os.read(read_end, 4096):
        pass
    descriptor = os.open(f"/proc/self/fd/{write_end}", os.O_WRONLY | os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while not IS_CONTROL:
            os.write(descriptor, b"\n")
    Volume(is_writer=True).close_volume()
    mount.terminate()
    poll_until(lambda: mount.poll() is not None, timeout_s)
    summary = f"expected an exit within {timeout_s} s, got exit status {mount.poll()}"
    check_outcome(mount.poll() is not None, summary)
