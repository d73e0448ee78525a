#!/usr/bin/python3
"""Measures cold scans of one file through a mount and the file library, as writer and as reader.

Also times a size query, which is the least that a current read can cost. Needs root.
"""

import argparse
import ctypes
import os
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from cold_reads import FILE_MIB, MIB
from suite.cleat_cluster import CleatCluster
from suite.model import BenchmarkError
from suite.mounts import run_fuse_program
from suite.processes import Command, run_command, start_command, wait_until

PFS_RD = 0x11
ROLE_FLAGS: list[list[str]] = [[], ["--read-only"]]
SIZE_QUERY_COUNT = 2000
Functions = tuple[Callable[..., int], Callable[..., int], int]  # pread, fstat, and a descriptor.


@contextmanager
def open_on_mount(command: Command, volume: str, directory: Path) -> Iterator[Functions]:
    path, library = directory / "mount", ctypes.CDLL(None)
    with run_fuse_program([*command, volume, path], path), (path / "file").open("rb") as file:
        yield library.pread, library.fstat, file.fileno()


@contextmanager
def open_with_library(command: Command, volume: str, directory: Path) -> Iterator[Functions]:
    os.environ["CLEAT_SOCKET_DIRECTORY"] = str(directory)
    library = ctypes.CDLL(str(Path(str(command[0])).parents[1] / "lib/libpfsd.so.1"))
    with start_command([*command, volume]) as daemon:
        wait_until(lambda: (directory / f"{volume}.sock").exists() and
                   library.pfsd_mount(None, volume.encode(), 1, PFS_RD) == 0,
                   "the file daemon listens")
        descriptor = library.pfsd_open(f"/{volume}/file".encode(), os.O_RDONLY, 0)
        yield library.pfsd_pread, library.pfsd_fstat, descriptor
        library.pfsd_close(descriptor)
        library.pfsd_umount_force(volume.encode())
        daemon.terminate()
        daemon.wait()


def measure_scan(functions: Functions, block: bytes, read_bytes: int) -> str:
    read_file, stat_file, descriptor = functions
    parts = [block[offset:offset + read_bytes] for offset in range(0, MIB, read_bytes)]
    data = bytearray(read_bytes)
    buffer = (ctypes.c_char * read_bytes).from_buffer(data)
    start_time = time.monotonic()
    for index, part in enumerate(parts * FILE_MIB):
        length = read_file(descriptor, buffer, read_bytes, index * read_bytes)
        if length != read_bytes or data != part:
            raise BenchmarkError(f"the read at offset {index * read_bytes} returned wrong data")
    end_time = time.monotonic()
    if any(stat_file(descriptor, buffer) != 0 for _ in range(SIZE_QUERY_COUNT)):
        raise BenchmarkError("fstat failed")
    query_us = (time.monotonic() - end_time) / SIZE_QUERY_COUNT * 1e6
    return (f"{read_bytes // 1024} KiB: {FILE_MIB / (end_time - start_time):.0f} MiB/s, "
            f"fstat {query_us:.0f} us")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path("build/bin/cleat"))
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"))
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory_name:
        directory, block = Path(directory_name), os.urandom(MIB)
        cluster = CleatCluster(arguments.program.resolve(), directory / "cluster")
        with cluster.start_cluster([]):
            [volume] = cluster.create_volumes(1, 1)
            cleat = cluster.client_command
            run_command(*cleat, "mkfs", volume)
            path = directory / "mount"
            with run_fuse_program([*cleat, "mount", volume, path], path):
                (path / "file").write_bytes(block * FILE_MIB)
            for subcommand, open_file in (("mount", open_on_mount), ("files", open_with_library)):
                for flags in ROLE_FLAGS:
                    results = []
                    for read_bytes in (8192, MIB):
                        with open_file([*cleat, subcommand, *flags], volume, directory) as file:
                            results.append(measure_scan(file, block, read_bytes))
                    print(subcommand, *flags, "; ".join(results), flush=True)


if __name__ == "__main__":
    main()
