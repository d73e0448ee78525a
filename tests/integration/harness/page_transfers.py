"""Calls that take a file's first page from the kernel's cache, if it is there."""

import os
from typing import Callable

PAGE_BYTES = 4096
# Copies the first page of a file to a pipe, or to another file.
Transfer = Callable[[int, int], int]


def send_page(source: int, target: int) -> int:
    return os.sendfile(target, source, 0, PAGE_BYTES)


def read_through_pipe(transfer: Transfer, descriptor: int) -> bytes | int | None:
    """Return the first page of the file, or errno."""
    read_end, write_end = os.pipe()
    try:
        return os.read(read_end, transfer(descriptor, write_end))
    except OSError as error:
        return error.errno
    finally:
        os.close(read_end)
        os.close(write_end)
