"""File systems on loop devices, which a test can freeze or fail."""

import contextlib
import fcntl
import os
import struct
from pathlib import Path
from typing import Iterator

import pytest

from harness.command import run_program

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2

needs_loop_devices = pytest.mark.skipif(not os.access("/dev/loop-control", os.W_OK),
                                        reason="needs loop devices")


@contextlib.contextmanager
def mount_ext4(image: Path, size: str, mount_point: Path) -> Iterator[None]:
    run_program("mkfs.ext4", "-q", "-b", 4096, image, size)
    run_program("mount", "-o", "loop", image, mount_point)
    try:
        yield
    finally:
        run_program("umount", "--lazy", mount_point)


@contextlib.contextmanager
def freeze_file_system(mount_point: Path) -> Iterator[None]:
    """Block every write to the file system."""
    run_program("fsfreeze", "--freeze", mount_point)
    try:
        yield
    finally:
        run_program("fsfreeze", "--unfreeze", mount_point)


def fail_file_system(mount_point: Path) -> None:
    """Make every later operation of an ext4 file system fail with EIO."""
    descriptor = os.open(mount_point, os.O_RDONLY)
    try:
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    finally:
        os.close(descriptor)
