"""Linux AIO on a writer's mount. io_submit waits for each request."""

import contextlib
import ctypes
import fcntl
import os
import select
import subprocess
import threading
import time
from pathlib import Path

import pytest

from harness.command import run_program
from testbed.aio import LIBC, AioContext
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.mounts import (
    create_file_system, start_mount, wait_until_blocked_on_mount, write_and_sync)
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import (
    get_program, get_thread_states, pause_processes, resume_processes, run_in_child, start_thread)
from testbed.timing import poll_until
from testbed.units import MIB

PAGE_BYTES = 16384
PUNCH_HOLE_MODE = 3  # FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE


def start_writer_with_table(*flags):
    cluster = start_cluster()
    create_file_system(cluster)
    path, mount = start_mount(cluster, "data", *flags)
    write_and_sync(path / "table", os.urandom(16 * MIB))
    return cluster, path, mount


def open_connection_file(cluster, path, name):
    """Open a control file of the FUSE connection at `path`."""
    connections = cluster.root / "connections"
    connections.mkdir()
    run_program("mount", "-t", "fusectl", "fusectl", connections)
    device = path.stat().st_dev
    directory = connections / str(os.major(device) << 20 | os.minor(device))
    file = open(directory / name, "wb", buffering=0)
    run_program("umount", "-l", connections)
    return file


@contextlib.contextmanager
def abort_connection_at_exit(cluster, path):
    """Only an abort of the mount's own connection ends a deadlock once no mount point is left."""
    with open_connection_file(cluster, path, "abort") as abort_file:
        try:
            yield
        finally:
            abort_file.write(b"1")


def check_exit(mount):
    if not poll_until(lambda: mount.poll() is not None, 20):
        check_outcome(False, f"expected an exit, got thread states {get_thread_states(mount.pid)}")


@pytest.mark.parametrize("has_outage", [False, True])
def test_last_aio_completion_deadlocks_unmount(has_outage):
    """K237: after a lazy unmount, a process closes its file before its AIO write has completed.
    Control: it waits for the write first."""
    cluster, path, mount = start_writer_with_table()
    pids = [cluster.get_pid(name) for name in CHUNKSERVERS]
    with abort_connection_at_exit(cluster, path):
        descriptor = os.open(path / "table", os.O_WRONLY | os.O_DIRECT | os.O_DSYNC)
        run_program("fusermount3", "-uz", path)
        if has_outage:
            pause_processes(pids)
            threading.Timer(2, resume_processes, [pids]).start()
        context = AioContext()
        context.submit_writes(descriptor, (os.urandom(MIB), 0))
        if IS_CONTROL:
            context.wait_for_result()
        os.close(descriptor)
        check_exit(mount)
    assert mount.poll() == 0, mount.read_log()
    assert IS_CONTROL or context.wait_for_result() == MIB


def test_close_during_aio_submission_deadlocks_unmount():
    """K237: during an outage and after a lazy unmount, a thread closes a file while another waits
    in io_submit for the inode's lock. The mount is then killed. Control: no unmount."""
    # On Linux 6.1 and 6.12, close takes the inode's lock, which a killed caller keeps during an
    # outage if the mount writes through.
    cluster, path, mount = start_writer_with_table("--ignore-syncfs")
    with abort_connection_at_exit(cluster, path):
        descriptor = os.open(path / "table", os.O_WRONLY | os.O_DIRECT)
        lock_holder = cluster.spawn_process(
            "dd", "if=/dev/urandom", f"of={path / 'table'}", "oflag=dsync", "conv=notrunc")
        time.sleep(1)
        if not IS_CONTROL:
            run_program("fusermount3", "-uz", path)
        pause_processes([cluster.get_pid(name) for name in CHUNKSERVERS])
        context = AioContext()
        time.sleep(0.5)
        start_thread(lambda: context.submit_writes(descriptor, (b"x" * (12 * MIB), 0)))
        time.sleep(1)
        threading.Timer(0.5, lock_holder.kill).start()
        os.close(descriptor)
        time.sleep(2)
        mount.kill()
        check_exit(mount)


@pytest.mark.no_control
def test_submitter_waits_for_aio_write():
    """K237, K245: during an outage, io_submit must not return before its write is complete. A reply
    could otherwise drop the last reference to the file or the process, and block the mount."""
    cluster, path, _ = start_writer_with_table()
    pids = [cluster.get_pid(name) for name in CHUNKSERVERS]
    descriptor = os.open(path / "table", os.O_WRONLY | os.O_DIRECT | os.O_DSYNC)
    pause_processes(pids)
    context = AioContext()
    submitter = start_thread(context.submit_writes, descriptor, (os.urandom(PAGE_BYTES), 0))
    submitter.join(1)
    check_outcome(submitter.is_alive(), "expected io_submit to wait, but it has returned")
    resume_processes(pids)
    assert context.wait_for_result() == PAGE_BYTES


@pytest.mark.parametrize("operation", ["write", "read", "truncate", "punch"])
def test_later_call_passes_aio_write(operation):
    """K238: a thread submits a write of 8 KiB, and then uses the same range. Control: the write
    has 16 KiB."""
    _, path, _ = start_writer_with_table()
    descriptor = os.open(path / "table", os.O_RDWR | os.O_DIRECT)
    context = AioContext()
    first_data = b"1" * (PAGE_BYTES if IS_CONTROL else PAGE_BYTES // 2)
    expected = {"write": b"2", "read": b"1"}.get(operation, b"\0") * len(first_data)
    # The other pages keep the thread running, which delays the first write.
    writes = [(first_data, 0), *((b"2" * PAGE_BYTES, index * PAGE_BYTES)
                                 for index in range(0 if operation == "write" else 1, 30))]
    reordered_count = 0
    for _ in range(200):
        os.pwrite(descriptor, b"0" * PAGE_BYTES, 0)
        context.submit_writes(descriptor, *writes)
        if operation == "read":
            reordered_count += os.pread(descriptor, len(expected), 0) != expected
        elif operation == "truncate":
            os.ftruncate(descriptor, 0)
        elif operation == "punch":
            assert LIBC.fallocate(descriptor, PUNCH_HOLE_MODE, ctypes.c_long(0),
                                  ctypes.c_long(PAGE_BYTES)) == 0
        assert all(context.wait_for_result() > 0 for _ in writes)
        os.ftruncate(descriptor, MIB)
        reordered_count += os.pread(descriptor, len(expected), 0) != expected
    check_outcome(reordered_count == 0,
                  f"expected issue order, got the reverse in {reordered_count} of 200 attempts")


@pytest.mark.parametrize("variant", ["no-child", "new-child", "inheriting-child"])
def test_write_of_exited_thread_fails(variant):
    """K241: a thread submits the first write of a descriptor, while the mount is paused, and
    exits. With `new-child`, the process has started a child since the open, which with
    `inheriting-child` has the descriptor. Control: the write has 16 KiB."""
    cluster, path, mount = start_writer_with_table()
    context = AioContext()
    for _ in range(20):
        data = os.urandom(PAGE_BYTES if IS_CONTROL else PAGE_BYTES // 2)
        descriptor = os.open(path / "table", os.O_RDWR | os.O_DIRECT)
        if variant == "new-child":
            cluster.spawn_process("sleep", 60)
        elif variant == "inheriting-child":
            subprocess.Popen(["sleep", "60"], pass_fds=[descriptor])
        # The kernel then has no other request to wait for in io_submit.
        os.pwrite(descriptor, bytes(PAGE_BYTES), 0)
        pause_processes([mount.pid])
        start_thread(context.submit_writes, descriptor, (data, 0)).join(0.1)
        time.sleep(0.01)
        resume_processes([mount.pid])
        try:
            context.wait_for_result()
        except InterruptedError:
            check_outcome(False, "expected the write to succeed, got EINTR")
        assert os.pread(descriptor, len(data), 0) == data


def test_exec_with_pending_aio_deadlocks_mount():
    """K245: a process submits a write of 8 KiB, and calls execve before the mount has received it.
    Control: the write has 16 KiB."""
    cluster, path, mount = start_writer_with_table()
    descriptor = os.open(path / "table", os.O_WRONLY | os.O_DIRECT)
    os.set_inheritable(descriptor, True)

    def submit_and_exec():
        context = AioContext()
        os.pwrite(descriptor, bytes(PAGE_BYTES), 0)
        pause_processes([mount.pid])
        data = bytes(PAGE_BYTES if IS_CONTROL else PAGE_BYTES // 2)
        context.submit_writes(descriptor, (data, 0))
        os.execv("/bin/true", ["true"])

    child_pid = run_in_child(submit_and_exec)
    assert poll_until(lambda: set(get_thread_states(mount.pid)) == {"T"}, 20)
    wait_until_blocked_on_mount(child_pid)
    resume_processes([mount.pid])
    check_outcome(poll_until(lambda: get_thread_states(child_pid) == ["Z"], 20),
                  "expected the new program to exit within 20 s")
    assert os.waitpid(child_pid, 0)[1] == 0


@pytest.mark.parametrize("exec_caller", ["main-thread", "other-thread"])
def test_exec_hides_killed_submitter(exec_caller):
    """K241: execve kills a thread that has submitted the first write to an inherited descriptor.
    Its 4 KiB stand for the part of a page that such a kill leaves. Control: no write."""
    _, path, mount = start_writer_with_table()
    descriptor = os.open(path / "table", os.O_RDWR | os.O_DIRECT)
    os.set_inheritable(descriptor, True)

    def submit_and_exec():
        context = AioContext()
        os.pwrite(descriptor, bytes(PAGE_BYTES), 0)
        pause_processes([mount.pid])
        writes = [] if IS_CONTROL else [(b"x" * 4096, 0)]
        if exec_caller == "other-thread":
            threading.Timer(0.2, os.execv, ["/bin/sleep", ["sleep", "60"]]).start()
            context.submit_writes(descriptor, *writes)
            time.sleep(60)
        start_thread(lambda: (context.submit_writes(descriptor, *writes), time.sleep(60))).join(0.2)
        os.execv("/bin/sleep", ["sleep", "60"])

    child_pid = run_in_child(submit_and_exec)
    assert poll_until(lambda: Path(f"/proc/{child_pid}/comm").read_text() == "sleep\n", 20)
    resume_processes([mount.pid])
    check_outcome(os.pread(descriptor, PAGE_BYTES, 0) == bytes(PAGE_BYTES),
                  "expected an unchanged page, got the killed thread's data")


def test_exec_hides_killed_ring_submitter():
    """K241: as the previous test's `other-thread`, with io_uring, for which execve does not wait.
    Control: the mount receives the write after the new program was killed."""
    _, path, mount = start_writer_with_table()
    descriptor = os.open(path / "table", os.O_RDWR | os.O_DIRECT)
    # The kernel then has no other request to wait for in io_uring_enter.
    select.select([], [descriptor], [])
    os.pwrite(descriptor, bytes(PAGE_BYTES), 0)
    pause_processes([mount.pid])
    child = subprocess.Popen([get_program("exec_beside_ring_write"), str(descriptor)],
                             pass_fds=[descriptor])
    poll_until(lambda: Path(f"/proc/{child.pid}/comm").read_text() == "sleep\n", 10)
    if IS_CONTROL:
        child.kill()
    resume_processes([mount.pid])
    check_outcome(os.pread(descriptor, PAGE_BYTES, 0) == bytes(PAGE_BYTES),
                  "expected an unchanged page, got the killed thread's data")


def start_aio_writes(cluster, path, depth, *options):
    return cluster.spawn_process(
        "fio", "--name=pages", f"--filename={path}", "--ioengine=libaio", "--direct=1",
        "--rw=randwrite", "--bs=16k", f"--iodepth={depth}", *options)


def check_locks_beside_aio_writes(cluster, path):
    load = start_aio_writes(cluster, path / "table", 64 if IS_CONTROL else 512, "--time_based",
                            "--runtime=60")
    time.sleep(2)
    attempt_count = refusal_count = 0
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline:
        with open(path / "lock", "ab") as first, open(path / "lock", "ab") as second:
            fcntl.flock(first, fcntl.LOCK_EX)
            first.close()
            attempt_count += 1
            try:
                fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                refusal_count += 1
    assert load.poll() is None, load.read_log()
    check_outcome(refusal_count == 0, "expected flock to succeed after the holder's close, got"
                  f" EAGAIN in {refusal_count} of {attempt_count}")


def test_deep_aio_queue_keeps_closed_lock():
    """K240: a process closes a locked descriptor and locks another, while fio has up to 512 AIO
    writes to another file in flight. Control: 64."""
    cluster, path, _ = start_writer_with_table()
    check_locks_beside_aio_writes(cluster, path)


def test_full_background_queue_keeps_closed_lock():
    """K240: as the previous test, with a limit of 256 background requests, as `max_user_bgreq` sets
    it for a mount without root on a small machine."""
    cluster, path, _ = start_writer_with_table()
    with open_connection_file(cluster, path, "max_background") as limit_file:
        limit_file.write(b"256")
    check_locks_beside_aio_writes(cluster, path)


@pytest.mark.parametrize("variant", ["below-limit", "above-limit", "writes"])
def test_waiting_aio_reads_block_healthy_chunk(variant):
    """K246: 300 AIO reads wait for an unavailable chunk, or 8,500 with `above-limit`, and a file of
    a healthy one gets an AIO write. With `writes`, 10,000 writes wait too. Control: 200 or 8,000
    requests."""
    stall_s, chunk_count = 20, 6
    cluster = start_cluster("--chunkservers", "6")
    create_file_system(cluster, f"{10 * chunk_count}GiB")
    chunks = cluster.list_chunks()
    differences = [sorted(set(chunk["replicas"]) - set(chunks[0]["replicas"])) for chunk in chunks]
    stalled_index = next(index for index, names in enumerate(differences) if len(names) >= 2)
    path, _ = start_mount(cluster, "writer")
    for index in range(chunk_count):
        write_and_sync(path / str(index), os.urandom(256 * PAGE_BYTES))
    # As SpaceAllocator::ChoosePreferredOffset.
    path_by_chunk = {entry.stat().st_ino % chunk_count: entry for entry in path.iterdir()}
    cluster.spawn_process(
        "fio", "--name=scan", f"--filename={path_by_chunk[stalled_index]}", "--ioengine=libaio",
        "--direct=1", "--rw=randread", "--bs=4k", f"--iodepth={200 if IS_CONTROL else 300}",
        "--time_based", "--runtime=60")
    time.sleep(2)
    stalled_descriptor = os.open(path_by_chunk[stalled_index], os.O_RDWR | os.O_DIRECT)
    pids = [cluster.get_pid(name) for name in differences[stalled_index][:2]]
    pause_processes(pids)
    threading.Timer(stall_s, resume_processes, [pids]).start()
    time.sleep(2)
    if variant == "above-limit":
        read_context = AioContext(8200)
        start_thread(lambda: [read_context.submit_read(stalled_descriptor, 4096, 0)
                              for _ in range(7800 if IS_CONTROL else 8200)]).join(3)
    if variant == "writes":
        write_context = AioContext(10000)
        writes = [(os.urandom(PAGE_BYTES), index % 256 * PAGE_BYTES)
                  for index in range(7800 if IS_CONTROL else 10000)]
        start_thread(write_context.submit_writes, stalled_descriptor, *writes).join(3)
    context, start = AioContext(), time.monotonic()
    descriptor = os.open(path_by_chunk[0], os.O_WRONLY | os.O_DIRECT | os.O_DSYNC)
    context.submit_writes(descriptor, (os.urandom(PAGE_BYTES), 0))
    assert context.wait_for_result() == PAGE_BYTES
    elapsed_s = time.monotonic() - start
    check_outcome(elapsed_s < 3, f"expected a write to chunk 0 within 3 s, got {elapsed_s:.2f} s")
