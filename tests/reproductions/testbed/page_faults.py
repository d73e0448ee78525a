"""Holds a system call in a page fault."""

import ctypes
import fcntl
import mmap
import os
import select
import struct

import pytest

SYS_USERFAULTFD = 323
UFFDIO_API, UFFDIO_REGISTER, UFFDIO_COPY = 0xC018AA3F, 0xC020AA00, 0xC028AA03
UFFD_API_VERSION, UFFDIO_REGISTER_MODE_MISSING = 0xAA, 1


class AbsentPage:
    """A page whose fault lasts until `load_data`, as for a page on a slow swap device."""

    def __init__(self) -> None:
        self.buffer = mmap.mmap(-1, mmap.PAGESIZE, flags=mmap.MAP_PRIVATE)
        self.address = ctypes.addressof(ctypes.c_char.from_buffer(self.buffer))
        self.descriptor = ctypes.CDLL(None).syscall(SYS_USERFAULTFD, os.O_CLOEXEC | os.O_NONBLOCK)
        if self.descriptor < 0:
            pytest.skip("needs userfaultfd")
        fcntl.ioctl(self.descriptor, UFFDIO_API, struct.pack("3Q", UFFD_API_VERSION, 0, 0))
        fcntl.ioctl(self.descriptor, UFFDIO_REGISTER, struct.pack(
            "4Q", self.address, mmap.PAGESIZE, UFFDIO_REGISTER_MODE_MISSING, 0))

    def wait_for_fault(self) -> None:
        assert select.select([self.descriptor], [], [], 10)[0], "no page fault within 10 s"

    def load_data(self, data: bytes) -> None:
        source = ctypes.create_string_buffer(data, mmap.PAGESIZE)
        fcntl.ioctl(self.descriptor, UFFDIO_COPY, struct.pack(
            "5Q", self.address, ctypes.addressof(source), mmap.PAGESIZE, 0, 0))
