"""Promotes a mount with open files in a guest, and prints the result of each step as JSON.

Usage: promotion_in_guest.py aio|append [--control]. See test_promotion_in_guest.py.
"""

import concurrent.futures
import errno
import json
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest

from harness.command import CLEAT
from testbed.aio import AioContext
from testbed.mounts import prepare_promotion
from testbed.page_faults import AbsentPage

PAGE = b"W" * 8192
AIO_OPERATIONS = ("read", "append", "failed_write")


def start_mount(name: str, *flags: str) -> Path:
    path, log_path = Path("/run", name), Path("/run", f"{name}.log")
    path.mkdir()
    mount = subprocess.Popen([CLEAT, "mount", "db", path, *flags], stderr=log_path.open("w"))
    while " ready\n" not in log_path.read_text():
        assert mount.poll() is None, log_path.read_text()
        time.sleep(0.05)
    return path


def count_bytes_after_aio(operation: str, path: Path, descriptor: int) -> int:
    """Write PAGE with AIO, and return how much of it remains after `operation`."""
    other_descriptor = os.open(path, os.O_RDWR | os.O_DIRECT
                               | (os.O_APPEND if operation == "append" else 0))
    context = AioContext()
    context.submit_writes(descriptor, (PAGE, 0))
    assert context.wait_for_result() == len(PAGE)
    if operation == "read":
        context.submit_read(other_descriptor, len(PAGE), 0)
        return context.wait_for_result()
    if operation == "append":
        os.write(other_descriptor, b"A" * 512)
    else:
        context.submit_writes(other_descriptor, (PAGE, 1 << 50))
        with pytest.raises(OSError) as failure:
            context.wait_for_result()
        assert failure.value.errno == errno.EFBIG
    return path.read_bytes().count(b"W")


def run_aio_steps(writer_path: Path, path: Path, is_control: bool) -> dict[str, int]:
    assert "passthrough is unavailable" not in Path("/run/reader.log").read_text()
    for name in AIO_OPERATIONS:
        (writer_path / name).touch()
    if is_control:
        subprocess.run([CLEAT, "promote", path], check=True)
    descriptors = {name: os.open(path / name, os.O_RDWR | os.O_DIRECT) for name in AIO_OPERATIONS}
    subprocess.run([CLEAT, "promote", path], check=True)
    return {name: count_bytes_after_aio(name, path / name, descriptor)
            for name, descriptor in descriptors.items()}


def run_append_steps(writer_path: Path, path: Path, is_control: bool) -> dict[str, str]:
    """The old writer appends "first;" to each file. Only the append to `blocked` starts before."""
    def append_on_writer() -> None:
        for name in descriptors:
            (writer_path / name).write_text("first;")
        promote_mount()

    promote_mount = prepare_promotion(path)
    descriptors = {}
    for name in ("blocked", "idle"):
        (writer_path / name).touch()
        descriptors[name] = os.open(path / name, os.O_WRONLY | os.O_APPEND)
    if is_control:
        append_on_writer()
    page = AbsentPage()
    append = concurrent.futures.ThreadPoolExecutor().submit(
        os.write, descriptors["blocked"], memoryview(page.buffer)[:7])
    page.wait_for_fault()
    if not is_control:
        append_on_writer()
    os.write(descriptors["idle"], b"second;")
    page.load_data(b"second;")
    if append.exception():
        with open(path / "blocked", "a") as file:
            file.write("second;")
    return {name: (path / name).read_text() for name in descriptors}


if __name__ == "__main__":
    run_steps = run_aio_steps if sys.argv[1] == "aio" else run_append_steps
    print("result:", json.dumps(run_steps(
        start_mount("writer"), start_mount("reader", "--read-only"), "--control" in sys.argv)))
