"""Damages the data directory of a chunkserver."""

import contextlib
import errno
import os
import random
import shutil
from pathlib import Path
from typing import Iterator

from harness.command import run_program
from harness.tmpfs import shrink_to_used_size

BLOCK_BYTES = 4096
IMAGE_BYTES = (20 << 30) + (20 << 20) + BLOCK_BYTES


def mount_tmpfs(directory: Path) -> None:
    """Hide the contents of `directory` until `unmount`."""
    run_program("mount", "-t", "tmpfs", "-o", "size=40g,mode=700", directory.name, directory)


def unmount(directory: Path) -> None:
    run_program("umount", "--lazy", directory)


@contextlib.contextmanager
def mount_own_file_system(directory: Path) -> Iterator[None]:
    directory.mkdir(parents=True)
    mount_tmpfs(directory)
    try:
        yield
    finally:
        while directory.is_mount():  # A failed scenario may leave a second tmpfs.
            unmount(directory)


def wipe(directory: Path) -> None:
    for path in directory.iterdir():
        path.unlink()


def take_snapshot(directory: Path) -> Path:
    snapshot = directory.with_name(f"{directory.name}-snapshot")
    run_program("cp", "--archive", "--sparse=auto", directory, snapshot)
    return snapshot


def restore_snapshot(directory: Path, snapshot: Path) -> None:
    wipe(directory)
    run_program("cp", "--archive", "--sparse=auto", *snapshot.iterdir(), directory)
    shutil.rmtree(snapshot)


def list_allocated_blocks(descriptor: int) -> list[int]:
    offsets: list[int] = []
    end = 0
    while True:
        try:
            start = os.lseek(descriptor, end, os.SEEK_DATA)
            end = os.lseek(descriptor, start, os.SEEK_HOLE)
        except OSError as error:
            if error.errno != errno.ENXIO:
                raise
            return offsets
        offsets += range(start, end, BLOCK_BYTES)


def corrupt_file(path: Path, block_count: int, generator: random.Random) -> None:
    """Invert one byte in each of `block_count` allocated blocks. The file may be in use."""
    with contextlib.suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
        offsets = list_allocated_blocks(file.fileno())
        for block_offset in generator.sample(offsets, min(block_count, len(offsets))):
            offset = block_offset + generator.randrange(BLOCK_BYTES)
            inverted = bytes(255 - byte for byte in os.pread(file.fileno(), 1, offset))
            os.pwrite(file.fileno(), inverted, offset)


def truncate_file(path: Path, generator: random.Random) -> None:
    """To zero bytes, or to an offset in an allocated block. The file may be in use."""
    with contextlib.suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
        offsets = list_allocated_blocks(file.fileno())
        is_partial = offsets and generator.random() < 0.8
        file.truncate(generator.choice(offsets) + generator.randrange(64) if is_partial else 0)


def is_truncated_image(path: Path) -> bool:
    try:
        return path.stat().st_size < IMAGE_BYTES
    except FileNotFoundError:
        return False


@contextlib.contextmanager
def fill_file_system(directory: Path) -> Iterator[None]:
    """Shrink the directory's own file system to what it holds."""
    assert directory.is_mount(), f"{directory} shares its file system"
    usage = shutil.disk_usage(directory)
    shrink_to_used_size(directory)
    yield
    run_program("mount", "-o", f"remount,size={usage.total}", directory)
