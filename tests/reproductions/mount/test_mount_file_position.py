"""io_uring calls with the offset -1, which stands for the file position."""

import errno
import itertools
import os
import subprocess

import pytest

from harness.mount import WITHOUT_IO_URING_SUPPORT
from testbed.cluster import start_cluster
from testbed.mounts import OWN_PID_NAMESPACE, create_file_system, start_mount, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import get_program
from testbed.units import MIB


def start_writer_and_reader(launcher=()):
    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, writer = start_mount(cluster, "writer", launcher=launcher)
    return writer_path, start_mount(cluster, "reader", "--read-only", launcher=launcher)[0]


def run_transfers(path, flags, operation, length, methods):
    """Return the result of each transfer, with the first byte of its buffer."""
    output = subprocess.check_output(
        [get_program("transfer_at_position"), path, str(flags), operation, str(length), *methods])
    return [tuple(map(int, line.split())) for line in output.splitlines()]


@pytest.mark.parametrize("variant", ["descriptor", "registered", "unknown-caller",
                                     "unknown-worker"])
def test_io_uring_keeps_file_position(variant):
    """K199: io_uring writes and reads three times at the file position. Each call must transfer
    the next range, or fail with EINVAL and change nothing. An unknown caller is outside the
    mounts' PID namespaces. Control: explicit offsets."""
    writer_path, reader_path = start_writer_and_reader(
        OWN_PID_NAMESPACE if variant.startswith("unknown") else ())
    methods = {"descriptor": ["position", "vectored", "worker"], "registered": ["registered"],
               "unknown-caller": ["position", "registered"], "unknown-worker": ["worker"]}[variant]
    open_flags = [0, os.O_DIRECT, *([] if variant == "unknown-caller" else [os.O_NONBLOCK])]
    cases = [(method, flags, length) for method in (["explicit"] if IS_CONTROL else methods)
             for flags in open_flags for length in (4096, 3 * MIB)]
    for method, flags, length in cases:
        name = f"{method}-{flags}-{length}"

        def transfer_blocks(path, access, operation):
            results = run_transfers(path / name, flags | access, operation, length, [method] * 3)
            if flags == os.O_DIRECT and path == writer_path:
                assert {result for result, _ in results} == {length}, results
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
def test_supported_io_uring_call_is_not_refused():
    """K199: if the kernel advances the offset, every call at the file position must succeed."""
    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, writer = start_mount(cluster, "writer")
    reader_path, reader = start_mount(cluster, "reader", "--read-only")
    if any("without O_DIRECT: false" in mount.read_log() for mount in (writer, reader)):
        pytest.skip("needs a kernel that advances the offset of io_uring calls")
    methods = ["position", "vectored", "worker", "registered"]
    calls = [(writer_path, os.O_WRONLY | os.O_CREAT, "write"), (writer_path, os.O_RDONLY, "read"),
             (reader_path, os.O_RDONLY, "read")]
    for length, (path, flags, operation) in itertools.product((4096, 3 * MIB), calls):
        results = run_transfers(path / str(length), flags, operation, length, methods)
        assert results == [(length, value) for value in (1, 2, 3, 4)], (path, operation, results)


@pytest.mark.no_control
def test_unsupported_io_uring_call_is_refused():
    """K199: where the kernel may lose its offset, io_uring needs the writer and O_DIRECT."""
    paths = start_writer_and_reader(WITHOUT_IO_URING_SUPPORT)
    methods, data = ["explicit", "position", "vectored", "worker", "registered"], b"x" * (4 * MIB)
    write_and_sync(paths[0] / "table", data)
    calls = [(paths[0], os.O_WRONLY, "write"), *((path, os.O_RDONLY, "read") for path in paths)]
    for (path, access, operation), flags in itertools.product(calls, (0, os.O_NONBLOCK)):
        results = run_transfers(path / "table", access | flags, operation, 3 * MIB, methods)
        assert {result for result, _ in results} == {-errno.EINVAL}, (path, operation, flags)
    assert (paths[0] / "table").read_bytes() == data
    expected = [(MIB, value) for value in range(1, len(methods))]
    for operation in ("write", "read"):
        assert run_transfers(paths[0] / "table", os.O_RDWR | os.O_DIRECT, operation, MIB,
                             methods[1:]) == expected


@pytest.mark.no_control
def test_unknown_caller_is_refused():
    """K199: the same for callers outside the mount's PID namespace, unless the mount trusts that
    they do not use io_uring."""
    cluster = start_cluster()
    create_file_system(cluster)
    launcher = [*OWN_PID_NAMESPACE, *WITHOUT_IO_URING_SUPPORT]
    trusting_path, _ = start_mount(cluster, "trusting", "--assume-no-io-uring", launcher=launcher)
    write_and_sync(trusting_path / "table", b"x" * MIB)
    assert (trusting_path / "table").read_bytes() == b"x" * MIB
    path, mount = start_mount(cluster, "strict", launcher=launcher)
    for operation, flags in itertools.product(("write", "read"), (0, os.O_NONBLOCK)):
        results = run_transfers(path / "table", os.O_RDWR | flags, operation, 4096,
                                ["worker", "position", "aio"])
        assert {result for result, _ in results} == {-errno.EINVAL}, (operation, flags)
    assert "--assume-no-io-uring" in mount.read_log()
    assert run_transfers(path / "table", os.O_RDWR | os.O_DIRECT, "read", 4096, ["worker"]) == [
        (4096, ord("x"))]


@pytest.mark.no_control
def test_io_uring_call_refuses_no_other_call():
    """K199: a refused io_uring call fails no later call of a supported kind."""
    path, _ = start_writer_and_reader(WITHOUT_IO_URING_SUPPORT)
    for flags, methods in [(os.O_RDWR | os.O_CREAT, ["aio", "synchronous"]),
                           (os.O_RDWR | os.O_DIRECT, ["rewind", "aio", "synchronous"])]:
        for operation, method in itertools.product(("write", "read"), methods):
            results = run_transfers(path / "table", flags, operation, 4096,
                                    ["position", *[method] * 20])
            assert {result for result, _ in results[1:]} == {4096}, (operation, method, results)
    run_transfers(path / "table", flags | os.O_APPEND | os.O_TRUNC, "write", 4096, ["position"] * 3)
    assert (path / "table").read_bytes()[::4096] == bytes([1, 2, 3])


@pytest.mark.no_control
def test_unknown_io_uring_read_is_not_repeated():
    """K198: io_uring reads past the end of a file, from outside the mounts' PID namespaces."""
    paths = start_writer_and_reader(OWN_PID_NAMESPACE)
    write_and_sync(paths[0] / "table", b"x" * 10)
    for path, (flags, method) in itertools.product(paths, [(0, "worker"),
                                                           (os.O_NONBLOCK, "rewind")]):
        ((result, _),) = run_transfers(path / "table", flags, "read", 4096, [method])
        assert result in (10, -errno.EINVAL)
