"""Calls that the kernel splits within a page, without a sign of that in the FUSE request."""

import ctypes
import fcntl
import mmap
import os
import signal
import struct
from pathlib import Path

from harness.command import wait_until

LIBC = ctypes.CDLL(None, use_errno=True)
SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT, SYS_USERFAULTFD = 206, 208, 209, 323
IOCB_CMD_PREADV, IOCB_CMD_PWRITEV = 7, 8
UFFD_API, UFFDIO_API, UFFDIO_REGISTER, UFFDIO_REGISTER_MODE_MISSING = (
    0xAA, 0xC018AA3F, 0xC020AA00, 1)


def transfer_with_aio(descriptor: int, opcode: int, buffer_count: int, offset: int = 0,
                      spans_pages: bool = False) -> int:
    """Transfer `buffer_count` buffers of 32 bytes, each in two memory pages if `spans_pages`.
    Return the byte count or a negated errno."""
    memory = mmap.mmap(-1, 2 * mmap.PAGESIZE, mmap.MAP_PRIVATE)
    record = (ctypes.c_char * 32).from_buffer(memory, mmap.PAGESIZE - 16 if spans_pages else 0)
    record.raw = b"n" * 32
    vector = ctypes.create_string_buffer(
        struct.pack("QQ", ctypes.addressof(record), len(record)) * buffer_count)
    context, event = ctypes.c_ulong(), ctypes.create_string_buffer(32)
    request = struct.pack("QIIHhIQQqQII", 0, 0, 0, opcode, 0, descriptor, ctypes.addressof(vector),
                          buffer_count, offset, 0, 0, 0)
    assert LIBC.syscall(SYS_IO_SETUP, 1, ctypes.byref(context)) == 0
    assert LIBC.syscall(SYS_IO_SUBMIT, context, 1, (ctypes.c_char_p * 1)(request)) == 1
    assert LIBC.syscall(SYS_IO_GETEVENTS, context, 1, 1, event, None) == 1
    return int(struct.unpack("QQqq", event)[2])


def write_with_endless_fault(descriptor: int) -> None:
    """Write 8 KiB at offset 0, from a buffer whose second half never becomes present."""
    buffer = mmap.mmap(-1, 2 * mmap.PAGESIZE, mmap.MAP_PRIVATE)
    buffer.write(b"n" * mmap.PAGESIZE)
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    faults = LIBC.syscall(SYS_USERFAULTFD, 0)
    fcntl.ioctl(faults, UFFDIO_API, struct.pack("QQQ", UFFD_API, 0, 0))
    fcntl.ioctl(faults, UFFDIO_REGISTER, struct.pack(
        "QQQQ", address + mmap.PAGESIZE, mmap.PAGESIZE, UFFDIO_REGISTER_MODE_MISSING, 0))
    os.pwrite(descriptor, buffer, 0)


def kill_writer_during_fault(descriptor: int, mount_pid: int) -> None:
    """A killed caller withdraws its request unless the mount has read it. So both share one CPU, on
    which the mount preempts the caller."""
    cpus = {min(os.sched_getaffinity(0))}
    for thread in Path(f"/proc/{mount_pid}/task").iterdir():
        os.sched_setaffinity(int(thread.name), cpus)
    if (pid := os.fork()) == 0:
        try:
            write_with_endless_fault(descriptor)
        finally:
            os._exit(1)
    wait_until(lambda: Path(f"/proc/{pid}/wchan").read_text() == "handle_userfault",
               "the writer's page fault", interval_s=0.01)
    os.sched_setaffinity(pid, cpus)
    os.sched_setscheduler(pid, os.SCHED_IDLE, os.sched_param(0))
    os.kill(pid, signal.SIGKILL)
    os.waitpid(pid, 0)
