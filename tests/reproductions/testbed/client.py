"""libcleat through ctypes. A call returns "ok", or the name of its status and the message."""

import concurrent.futures
import ctypes
import os
import time
from ctypes import byref, c_char_p, c_int, c_int64, c_size_t, c_uint64, c_void_p
from pathlib import Path
from typing import Iterable

from harness.command import BUILD_DIRECTORY
from testbed.units import MIB, PAGE_SIZE

library = ctypes.CDLL(str(BUILD_DIRECTORY / "lib" / "libcleat.so"))
library.cleat_get_status_name.restype = library.cleat_get_error_message.restype = c_char_p
library.cleat_poll.restype = c_size_t
library.cleat_set_spin_limit(c_int64(0))  # Tests share the cores.


class OpenError(Exception):
    """cleat_connect or cleat_open has failed."""


def format_status(status: int) -> str:
    if status == 0:
        return "ok"
    name, message = library.cleat_get_status_name(status), library.cleat_get_error_message()
    return f"{name.decode()}: {message.decode()}"


def to_microseconds(seconds: float) -> c_int64:
    return c_int64(int(seconds * 1e6))


class Completion(ctypes.Structure):
    _fields_ = [("user_data", c_void_p), ("request_id", c_uint64), ("status", c_int),
                ("message", c_char_p)]


class Queue:
    """A completion queue."""

    def __init__(self, depth: int = 65536) -> None:
        self.handle, self.completions = c_void_p(), (Completion * 1024)()
        assert library.cleat_create_queue(c_size_t(depth), byref(self.handle)) == 0

    def poll_completions(self, timeout_s: float) -> list[str]:
        """Return the status name of each completion."""
        count = library.cleat_poll(self.handle, self.completions, c_size_t(len(self.completions)),
                                   to_microseconds(timeout_s))
        return [library.cleat_get_status_name(completion.status).decode()
                if completion.status else "ok" for completion in self.completions[:count]]

    def collect_completions(self, expected_count: int, timeout_s: float) -> list[str]:
        statuses: list[str] = []
        deadline = time.monotonic() + timeout_s
        while len(statuses) < expected_count and time.monotonic() < deadline:
            statuses += self.poll_completions(0.05)
        return statuses


class Volume:
    """An open volume, with a client of its own unless `client` is given.

    A negative `timeout_s` means no timeout."""

    def __init__(self, name: str = "db", is_writer: bool = False, timeout_s: float = 20,
                 config: Path | str | None = None, client: c_void_p | None = None,
                 open_timeout_s: float = 20) -> None:
        self.client, self.handle, self.owns_client = client or c_void_p(), c_void_p(), not client
        path = str(config or os.environ["CLEAT_CONFIG"]).encode()
        status = 0 if client else library.cleat_connect(path, byref(self.client))
        status = status or library.cleat_open(self.client, name.encode(), int(is_writer),
                                              to_microseconds(open_timeout_s), byref(self.handle))
        if status:
            raise OpenError(format_status(status))
        self.set_timeout(timeout_s)

    def set_timeout(self, timeout_s: float) -> None:
        library.cleat_set_timeout(self.handle, to_microseconds(timeout_s))

    def query_size(self) -> tuple[str, int]:
        size = c_uint64()
        return format_status(library.cleat_get_size(self.handle, byref(size))), size.value

    def get_size(self) -> int:
        return self.query_size()[1]

    def read_range(self, offset: int, length: int) -> tuple[str, bytes]:
        buffer = ctypes.create_string_buffer(length)
        status = library.cleat_read(self.handle, c_uint64(offset), buffer, c_size_t(length))
        return format_status(status), buffer.raw

    def write_with_id(self, offset: int, data: bytes) -> tuple[str, int]:
        request_id = c_uint64()
        status = library.cleat_write(self.handle, c_uint64(offset), data, c_size_t(len(data)),
                                     byref(request_id))
        return format_status(status), request_id.value

    def write_range(self, offset: int, data: bytes) -> str:
        return self.write_with_id(offset, data)[0]

    def write_checked(self, offset: int, data: bytes) -> None:
        status = self.write_range(offset, data)
        assert status == "ok", f"the write at offset {offset} gave {status}"

    def retry_request(self, request_id: int) -> str:
        return format_status(library.cleat_retry(self.handle, c_uint64(request_id)))

    def discard_range(self, offset: int, length: int) -> str:
        return format_status(
            library.cleat_discard(self.handle, c_uint64(offset), c_uint64(length), None))

    def submit_write_with_id(self, queue: Queue, offset: int, data: bytes) -> tuple[str, int]:
        request_id = c_uint64()
        status = library.cleat_submit_write(self.handle, queue.handle, c_uint64(offset), data,
                                            c_size_t(len(data)), None, byref(request_id))
        return format_status(status), request_id.value

    def submit_write(self, queue: Queue, offset: int, data: bytes) -> str:
        return self.submit_write_with_id(queue, offset, data)[0]

    def submit_read(self, queue: Queue, offset: int, buffer: ctypes.Array[ctypes.c_char]) -> str:
        return format_status(library.cleat_submit_read(
            self.handle, queue.handle, c_uint64(offset), buffer, c_size_t(len(buffer)), None))

    def close_volume(self) -> None:
        library.cleat_close(self.handle)
        if self.owns_client:
            library.cleat_disconnect(self.client)


def try_open_writer(name: str = "db", config: Path | str | None = None
                    ) -> tuple[Volume | None, str]:
    """Return the open volume and "ok", or None and the error."""
    try:
        return Volume(name, is_writer=True, config=config), "ok"
    except OpenError as error:
        return None, str(error)


def make_page(label: str) -> bytes:
    return label.encode().ljust(16, b".") * (PAGE_SIZE // 16)


def describe_page(data: bytes) -> str:
    return repr(data[:16].rstrip(b".").decode(errors="replace")) if any(data) else "zeros"


def write_pages(volume: Volume, labels_by_offset: dict[int, str]) -> None:
    for offset, label in labels_by_offset.items():
        volume.write_checked(offset, make_page(label))


def write_and_close(labels_by_offset: dict[int, str], name: str = "db") -> None:
    writer = Volume(name, is_writer=True)
    write_pages(writer, labels_by_offset)
    writer.close_volume()


def write_in_parallel(volume: Volume, offsets: Iterable[int], length: int,
                      thread_count: int = 16) -> bytes:
    """Write the same random bytes at each of `offsets`, and return them."""
    data = os.urandom(length)
    with concurrent.futures.ThreadPoolExecutor(thread_count) as pool:
        list(pool.map(lambda offset: volume.write_checked(offset, data), offsets))
    return data


def fill_range(volume: Volume, length: int, request_size: int = 4 * MIB) -> None:
    write_in_parallel(volume, range(0, length, request_size), request_size, thread_count=1)
