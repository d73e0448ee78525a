"""io_uring calls with the offset -1, which stands for the file position."""

import errno
import os
import re
import subprocess

import pytest

from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import get_program
from testbed.units import MIB


def start_writer_and_reader():
    cluster = start_cluster()
    create_file_system(cluster)
    return start_mount(cluster, "writer")[0], start_mount(cluster, "reader", "--read-only")[0]


def run_transfers(path, flags, operation, length, methods):
    """Return the result of each transfer, with the first byte of its buffer."""
    output = subprocess.check_output(
        [get_program("transfer_at_position"), path, str(flags), operation, str(length), *methods])
    return [tuple(map(int, line.split())) for line in output.splitlines()]


@pytest.mark.parametrize("variant", ["descriptor", "registered"])
def test_io_uring_keeps_file_position(variant):
    """K199: io_uring writes and reads three times at the file position. Each call must transfer
    the next range, or fail with EINVAL and change nothing. Control: explicit offsets."""
    writer_path, reader_path = start_writer_and_reader()
    methods = ["registered"] if variant == "registered" else ["position", "vectored", "worker"]
    # Before Linux 6.10, the mount cannot read a submission queue, which only O_DIRECT needs there.
    version = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))
    open_flags = [0] if version < (6, 10) and variant == "descriptor" else [0, os.O_DIRECT]
    cases = [(method, flags, length) for method in (["explicit"] if IS_CONTROL else methods)
             for flags in open_flags for length in (4096, 3 * MIB)]
    for method, flags, length in cases:
        name = f"{method}-{flags}-{length}"

        def transfer_blocks(path, access, operation):
            results = run_transfers(path / name, flags | access, operation, length, [method] * 3)
            assert results[0][0] == length, results
            assert {result for result, _ in results} <= {length, -errno.EINVAL}, results
            return [value for result, value in results if result == length]

        values = transfer_blocks(writer_path, os.O_WRONLY | os.O_CREAT, "write")
        data = (writer_path / name).read_bytes()
        check_outcome(data == b"".join(bytes([value]) * length for value in values),
                      f"expected the blocks {values} in {name}, got {list(data[::length])}")
        write_and_sync(writer_path / name, b"".join(bytes([value]) * length for value in (1, 2, 3)))
        for path in (writer_path, reader_path):
            values = transfer_blocks(path, os.O_RDONLY, "read")
            check_outcome(values == [1, 2, 3][:len(values)],
                          f"expected consecutive blocks of {path / name}, got {values}")


@pytest.mark.no_control
def test_refused_long_write_changes_nothing():
    """K199: of a write at the file position, only the first request overlaps the previous write."""
    path, _ = start_writer_and_reader()
    write_and_sync(path / "table", b"x" * (4 * MIB))
    results = run_transfers(path / "table", os.O_WRONLY, "write", 3 * MIB, ["short", "position"])
    data = (path / "table").read_bytes()
    assert (data.count(1), data.count(2)) == (4096, max(results[1][0], 0)), results


@pytest.mark.no_control
def test_position_entry_refuses_no_other_call():
    """K199: an earlier entry with the offset -1 fails neither a call that repeats its range on
    purpose, nor an append."""
    path, _ = start_writer_and_reader()
    for flags in (os.O_RDWR | os.O_CREAT, os.O_RDWR | os.O_DIRECT):
        for operation in ("write", "read"):
            for method in ("rewind", "aio", "synchronous"):
                methods = ["position", *[method] * 20]
                results = run_transfers(path / "table", flags, operation, 4096, methods)
                assert {result for result, _ in results} == {4096}, (operation, method, results)
        run_transfers(path / "table", flags | os.O_APPEND | os.O_TRUNC, "write", 4096,
                      ["position"] * 3)
        assert (path / "table").read_bytes()[::4096] == bytes([1, 2, 3])
