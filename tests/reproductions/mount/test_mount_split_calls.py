"""Appends and reads that the kernel splits into several FUSE requests."""

import ctypes
import errno
import itertools
import mmap
import os
import resource
import signal
import struct
import time
from pathlib import Path

import pytest

from testbed.aio import LIBC, SYS_IO_GETEVENTS, SYS_IO_SETUP, SYS_IO_SUBMIT, AioContext
from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount, start_reader, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import run_in_child, start_thread
from testbed.timing import poll_until
from testbed.units import MIB

IOCB_CMD_PWRITEV = 8
PAGE_BYTES = 16384


def write_records(path, open_flags, record_count, offsets):
    """Write `record_count` buffers of 32 bytes at each offset, with AIO or in the control with
    pwritev. Each call has another byte value."""
    record = ctypes.create_string_buffer(32)
    vector = ctypes.create_string_buffer(
        struct.pack("QQ", ctypes.addressof(record), len(record)) * record_count)
    context, event = ctypes.c_ulong(), ctypes.create_string_buffer(32)
    assert LIBC.syscall(SYS_IO_SETUP, 1, ctypes.byref(context)) == 0
    descriptor = os.open(path, os.O_WRONLY | open_flags)
    for index, offset in enumerate(offsets):
        record.raw = bytes([index % 255 + 1]) * len(record)
        if IS_CONTROL:
            LIBC.pwritev(descriptor, vector, record_count, ctypes.c_long(offset))
            continue
        request = struct.pack("QIIHhIQQqQII", 0, 0, 0, IOCB_CMD_PWRITEV, 0, descriptor,
                              ctypes.addressof(vector), record_count, offset, 0, 0, 0)
        assert LIBC.syscall(SYS_IO_SUBMIT, context, 1, (ctypes.c_char_p * 1)(request)) == 1
        assert LIBC.syscall(SYS_IO_GETEVENTS, context, 1, 1, event, None) == 1


def test_vectored_aio_write_tears_page():
    """K15: with the default fs.fuse.max_pages_limit, AIO writes one page from 512 buffers while a
    reader reads it. Control: pwritev."""
    limit_path = Path("/proc/sys/fs/fuse/max_pages_limit")
    if limit_path.exists() and int(limit_path.read_text()) > 256:
        pytest.skip("needs the default fs.fuse.max_pages_limit")
    cluster = start_cluster()
    create_file_system(cluster)
    path, _ = start_mount(cluster, "writer")
    reader_path, _ = start_mount(cluster, "reader", "--read-only")
    write_and_sync(path / "page", bytes(PAGE_BYTES))
    run_in_child(write_records, path / "page", os.O_DSYNC, 512, itertools.repeat(0))
    reader = os.open(reader_path / "page", os.O_RDONLY)
    assert IS_CONTROL or poll_until(lambda: any(os.pread(reader, 1, 0)))
    torn_count = sum(len(set(os.pread(reader, PAGE_BYTES, 0))) > 1 for _ in range(2000))
    check_outcome(torn_count == 0, f"expected 0 torn pages in 2000 reads, got {torn_count}")


def test_split_append_leaves_zeros():
    """K272: a reader follows a file that grows by vectored AIO writes, whose process is then
    killed. Control: pwritev."""
    cluster = start_cluster()
    create_file_system(cluster)
    path, _ = start_mount(cluster, "writer")
    reader_path, _ = start_mount(cluster, "reader", "--read-only")
    counts = {"during": 0, "after": 0}
    for name in map(str, range(30)):
        write_and_sync(path / name, b"")
        descriptor = os.open(reader_path / name, os.O_RDONLY)
        pid = run_in_child(write_records, path / name, 0, 1024, itertools.count(0, 32 * 1024))
        assert poll_until(lambda: os.fstat(descriptor).st_size >= PAGE_BYTES, interval_s=0.001)
        deadline = time.monotonic() + 0.05
        while time.monotonic() < deadline:
            offset = os.fstat(descriptor).st_size - PAGE_BYTES
            counts["during"] += 0 in os.pread(descriptor, PAGE_BYTES, offset)
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
        counts["after"] += 0 in (path / name).read_bytes()
    check_outcome(not any(counts.values()), f"expected no read with zeros, got {counts}")


def test_failed_append_leaves_zeros():
    """K272: with 512 KiB free, a reader follows a file whose AIO appends of 1 MiB and 32 KiB fail.
    They leave no byte, and a pwrite of their second part succeeds. Control: only pwrite."""
    cluster = start_cluster()
    create_file_system(cluster)
    path, _ = start_mount(cluster, "writer")
    reader_path, _ = start_mount(cluster, "reader", "--read-only")
    usage = os.statvfs(path)
    with (path / "filler").open("wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, usage.f_bavail * usage.f_frsize - MIB // 2)
    write_and_sync(path / "log", b"")
    output, source = os.open(path / "log", os.O_WRONLY | os.O_DIRECT), reader_path / "log"
    errors, zero_count = [], 0

    def append_repeatedly():
        context, record = AioContext(), b"x" * (MIB + 32768)
        for _ in range(100):
            try:
                if IS_CONTROL:
                    os.pwrite(output, mmap.mmap(-1, MIB), 0)
                else:
                    context.submit_writes(output, (record, 0))
                    context.wait_for_result()
            except OSError as error:
                errors.append(error.errno)

    descriptor, appender = os.open(source, os.O_RDONLY), start_thread(append_repeatedly)
    while appender.is_alive():
        zero_count += 0 in os.pread(descriptor, PAGE_BYTES, 0)
    assert errors == [errno.ENOSPC] * 100
    check_outcome(zero_count == 0, f"expected no read with zeros, got {zero_count}")
    append_repeatedly()  # The thread of the failed appends must also send the pwrite.
    assert os.fstat(output).st_size == 0
    os.pwrite(output, b"y", MIB)
    os.fsync(output)
    assert os.pread(descriptor, 2 * MIB, 0) == bytes(MIB) + b"y"


def read_into_buffers(descriptor, buffers, offset):
    """Use one buffer if the mount refuses the call, as it must if the kernel splits a page."""
    length = sum(map(len, buffers))
    try:
        read_bytes = os.preadv(descriptor, buffers, offset)
        if read_bytes < length:  # Only a later part was refused. The split depends on addresses.
            assert len(buffers) > 64 and read_bytes > 0 and (offset + read_bytes) % PAGE_BYTES == 0
            return b"".join(buffers)[:read_bytes] + os.pread(
                descriptor, length - read_bytes, offset + read_bytes)
        return b"".join(buffers)
    except OSError as error:
        assert error.errno == errno.EINVAL and len(buffers) > 64
        return os.pread(descriptor, length, offset)


@pytest.mark.parametrize("variant", ["reader", "writer", "unchecked"])
def test_vectored_read_returns_torn_page(variant):
    """K273, K15: preadv fills many short buffers, beside writes of whole pages. With `unchecked`,
    64 plain reads come first. Control: one buffer."""
    cluster = start_cluster()
    create_file_system(cluster)
    path, _ = start_mount(cluster, "writer")
    reader_path, _ = start_mount(cluster, "reader", "--read-only")
    versions = [os.urandom(16 * PAGE_BYTES) for _ in range(3)]
    pages = [slice(index * PAGE_BYTES, (index + 1) * PAGE_BYTES) for index in range(16)]
    write_and_sync(path / "table", versions[0])

    def write_pages():
        descriptor = os.open(path / "table", os.O_WRONLY)
        for version in itertools.cycle(versions):
            for page in pages:
                os.pwrite(descriptor, version[page], page.start)

    run_in_child(write_pages)
    descriptor = os.open((path if variant == "writer" else reader_path) / "table", os.O_RDONLY)
    for _ in range(64 if variant == "unchecked" else 0):
        os.pread(descriptor, 4096, 0)
    torn_count = 0
    for count, length in [(512, 512), (1024, 16)] * 150:
        buffers = ([bytearray(count * length)] if IS_CONTROL
                   else [bytearray(length) for _ in range(count)])
        data = read_into_buffers(descriptor, buffers, 0)
        torn_count += any(data[page] not in [version[page] for version in versions]
                          for page in pages[:len(data) // PAGE_BYTES])
    check_outcome(torn_count == 0, f"expected no torn page, got one in {torn_count} of 300 reads")


def test_concurrent_parts_of_direct_read():
    """K273: on a reader without passthrough, a preadv with O_DIRECT and many buffers follows a
    synced overwrite, and then runs beside writes. Control: no O_DIRECT."""
    cluster = start_cluster()
    create_file_system(cluster)
    path, _ = start_mount(cluster, "writer")
    reader_path, _ = start_reader(cluster, has_passthrough=False)
    write_and_sync(path / "table", b"a" * 32 * PAGE_BYTES)
    descriptor = os.open(reader_path / "table", 0 if IS_CONTROL else os.O_DIRECT)

    def read_sectors(count, offset):
        return read_into_buffers(descriptor, [mmap.mmap(-1, 512) for _ in range(count)], offset)

    def write_pages():
        for value in itertools.cycle(range(1, 256)):
            write_and_sync(path / "table", bytes([value]) * PAGE_BYTES, 8 * PAGE_BYTES)

    read_sectors(280, 4096)
    write_and_sync(path / "table", b"b" * 32 * PAGE_BYTES)
    for offset in (30 * PAGE_BYTES, 4096):
        start_thread(read_sectors, 1, offset).join()
    stale_count = read_sectors(280, 4096).count(b"a")
    check_outcome(stale_count == 0, f"expected no stale byte, got {stale_count}")
    run_in_child(write_pages)
    torn_count = sum(len(set(read_sectors(280, 4096)[-PAGE_BYTES:])) > 1 for _ in range(100))
    check_outcome(torn_count == 0, f"expected no torn page, got one in {torn_count} of 100 reads")


def test_small_read_needs_new_thread():
    """K273: a reader's mount has no address space for another thread, and a program reads 8 KiB.
    Control: 16 KiB."""
    cluster = start_cluster()
    create_file_system(cluster)
    path, _ = start_mount(cluster, "writer")
    write_and_sync(path / "table", os.urandom(MIB))
    reader_path, mount = start_mount(cluster, "reader", "--read-only")
    with open(f"/proc/{mount.pid}/statm") as usage:
        limit_bytes = int(usage.read().split()[0]) * mmap.PAGESIZE + 4 * MIB
    resource.prlimit(mount.pid, resource.RLIMIT_AS, (limit_bytes, resource.RLIM_INFINITY))
    probe = cluster.spawn_process("dd", f"if={reader_path / 'table'}", "of=/dev/null", "count=1",
                                  "bs=16k" if IS_CONTROL else "bs=8k")
    check_outcome(poll_until(lambda: probe.poll() == 0, 20), "expected a read within 20 s")
