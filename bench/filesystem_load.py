#!/usr/bin/python3
"""Times one thread's file operations on a Cleat mount, and the same requests through the C API."""

import argparse
import ctypes
import itertools
import os
import random
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Protocol

from suite.model import BenchmarkError
from suite.mounts import CHUNK_COUNT, mount_cleat

KIB = 1 << 10
MIB = 1 << 20
FILE_BYTES = 128 * MIB
OPEN_WRITER = 1
NO_TIMEOUT = -1
# Runs the operation with the given index.
Operation = Callable[[int], object]


class Target(Protocol):
    def read_bytes(self, offset: int, length: int) -> bytes: ...

    def write_bytes(self, offset: int, data: bytes) -> None: ...

    def sync_writes(self) -> None: ...


class MountedFile:
    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor

    def read_bytes(self, offset: int, length: int) -> bytes:
        return os.pread(self._descriptor, length, offset)

    def write_bytes(self, offset: int, data: bytes) -> None:
        os.pwrite(self._descriptor, data, offset)

    def sync_writes(self) -> None:
        os.fdatasync(self._descriptor)


class ApiVolume:
    """Uses the blocking calls, so each write is durable on return."""

    def __init__(self, library: Path, config: Path, name: str) -> None:
        self._library = ctypes.CDLL(str(library))
        client, self._volume = ctypes.c_void_p(), ctypes.c_void_p()
        self._call_function("cleat_connect", bytes(config), ctypes.byref(client))
        self._call_function("cleat_open", client, name.encode(), OPEN_WRITER,
                            ctypes.c_int64(NO_TIMEOUT), ctypes.byref(self._volume))

    def _call_function(self, name: str, *arguments: object) -> None:
        if status := self._library[name](*arguments):
            raise BenchmarkError(f"{name} returned status {status}")

    def read_bytes(self, offset: int, length: int) -> bytes:
        data = ctypes.create_string_buffer(length)
        self._call_function("cleat_read", self._volume, ctypes.c_uint64(offset), data,
                            ctypes.c_size_t(length))
        return data.raw

    def write_bytes(self, offset: int, data: bytes) -> None:
        self._call_function("cleat_write", self._volume, ctypes.c_uint64(offset), data,
                            ctypes.c_size_t(len(data)), None)

    def sync_writes(self) -> None:
        pass


def time_operation(operation: Operation, duration_s: float,
                   finish: Callable[[], None] = lambda: None, max_count: int = 1 << 60) -> float:
    """Returns the mean time in microseconds, which includes one call of `finish`."""
    start_time = time.perf_counter()
    count = 0
    while count < max_count and time.perf_counter() < start_time + duration_s:
        operation(count)
        count += 1
    finish()
    return (time.perf_counter() - start_time) / count * 1e6


def measure_data(target: Target, duration_s: float) -> Iterator[tuple[str, float]]:
    contents = random.randbytes(FILE_BYTES)
    for offset in range(0, FILE_BYTES, MIB):
        target.write_bytes(offset, contents[offset:offset + MIB])
    target.sync_writes()

    def read_and_check(index: int, length: int) -> None:
        offset = index * length % FILE_BYTES
        if target.read_bytes(offset, length) != contents[offset:offset + length]:
            raise BenchmarkError(f"wrong data at offset {offset} with length {length}")

    for name, length in (("8 KiB", 8 * KIB), ("1 MiB", MIB)):
        yield f"Sequential read, {name}", time_operation(
            lambda index: read_and_check(index, length), duration_s)
        yield f"Random read, {name}", time_operation(
            lambda _: read_and_check(random.randrange(FILE_BYTES), length), duration_s)

    def write_durably(offset: int, data: bytes) -> None:
        target.write_bytes(offset, data)
        target.sync_writes()

    page = contents[:8 * KIB]
    yield "Overwrite and sync, 8 KiB", time_operation(
        lambda index: write_durably(index * len(page) % FILE_BYTES, page), duration_s)

    def commit_record(index: int) -> None:
        """As PostgreSQL does, writes the whole page that holds the end of its log."""
        page_index, record_offset = divmod(index * KIB % FILE_BYTES, len(page))
        write_durably(page_index * len(page), page[:record_offset + KIB].ljust(len(page), b"\0"))

    yield "Commit 1 KiB in a page of 8 KiB", time_operation(commit_record, duration_s)
    end_offset = FILE_BYTES

    def append_bytes(data: bytes) -> None:
        nonlocal end_offset
        target.write_bytes(end_offset, data)
        end_offset += len(data)

    def append_durably(_: int) -> None:
        append_bytes(page)
        target.sync_writes()

    yield "Append and sync, 8 KiB", time_operation(append_durably, duration_s)
    for name, data in (("8 KiB", page), ("1 MiB", contents[:MIB]), ("1 MiB of zeros", bytes(MIB))):
        yield f"Append, {name}", time_operation(lambda _: append_bytes(data), duration_s,
                                                target.sync_writes, 4 * FILE_BYTES // len(data))


@contextmanager
def open_file(path: Path) -> Iterator[MountedFile]:
    with path.open("w+b", buffering=0) as file:
        yield MountedFile(file.fileno())


def measure_names(root: Path, duration_s: float) -> Iterator[tuple[str, float]]:
    data = random.randbytes(4 * KIB)
    file_numbers = itertools.count()

    def create_file(is_synced: bool) -> None:
        with open_file(root / str(next(file_numbers))) as file:
            file.write_bytes(0, data)
            if is_synced:
                file.sync_writes()

    yield "Create and sync, 4 KiB", time_operation(lambda _: create_file(True), duration_s)
    yield "Create, 4 KiB", time_operation(lambda _: create_file(False), duration_s,
                                          lambda: create_file(True))
    paths = [root / str(number) for number in range(next(file_numbers))]
    time.sleep(1)  # The kernel's cached attributes expire.
    operations: dict[str, Callable[[Path], object]] = {
        "stat": Path.stat, "Open and read, 4 KiB": Path.read_bytes, "Delete": Path.unlink}
    for name, operation in operations.items():
        yield name, time_operation(lambda index: operation(paths[index]), duration_s,
                                   max_count=len(paths))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--prefix", type=Path, default=Path("build"), help="holds bin/ and lib/")
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"), help="for the cluster")
    parser.add_argument("--duration-s", type=float, default=0.5, help="of each measurement")
    parser.add_argument("--no-api", action="store_true", help="measure only the mount")
    arguments = parser.parse_args()
    api_times_us: dict[str, float] = {}
    try:
        with tempfile.TemporaryDirectory(prefix="cleat-", dir=arguments.directory) as directory, \
                mount_cleat(arguments.prefix / "bin/cleat", Path(directory)) as (root, cluster):
            with open_file(root / "file") as file:
                mount_times_us = dict(measure_data(file, arguments.duration_s))
            mount_times_us.update(measure_names(root, arguments.duration_s))
            if not arguments.no_api:
                [name] = cluster.create_volumes(1, CHUNK_COUNT, prefix="api")
                volume = ApiVolume(arguments.prefix / "lib/libcleat.so",
                                   Path(directory) / "cluster/client.toml", name)
                api_times_us = dict(measure_data(volume, arguments.duration_s))
    except BenchmarkError as error:
        print(f"error: {error}", file=sys.stderr)
        return 1
    print("| Operation | Mount, µs | C API, µs |\n| --- | --- | --- |")
    for name, time_us in mount_times_us.items():
        api_time = f"{api_times_us[name]:,.0f}" if name in api_times_us else ""
        print(f"| {name} | {time_us:,.0f} | {api_time} |")
    return 0


if __name__ == "__main__":
    sys.exit(main())
