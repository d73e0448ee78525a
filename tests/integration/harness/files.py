"""System calls on files."""

import contextlib
import os
from pathlib import Path
from typing import Any, Callable, Iterator

import pytest


@contextlib.contextmanager
def open_descriptor(path: Path, flags: int = os.O_RDWR | os.O_CREAT) -> Iterator[int]:
    descriptor = os.open(path, flags, 0o644)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def sync_path(path: Path) -> None:
    with open_descriptor(path, os.O_RDONLY) as descriptor:
        os.fsync(descriptor)


def write_durably(path: Path, data: bytes) -> None:
    path.write_bytes(data)
    sync_path(path)


def get_errno(function: Callable[..., Any], *arguments: Any) -> int | None:
    with pytest.raises(OSError) as failure:
        function(*arguments)
    return failure.value.errno
