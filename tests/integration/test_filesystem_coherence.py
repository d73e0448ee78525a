"""Calls that the kernel could answer without the mount: each is right, or fails."""

import concurrent.futures
import contextlib
import errno
import fcntl
import mmap
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path
from typing import Callable, Iterator

import pytest

from harness.cluster import Cluster
from harness.command import (BUILD_DIRECTORY, COMMAND_TIMEOUT_S, Argument, pause_processes,
                             run_program, wait_until)
from harness.files import get_errno, open_descriptor, sync_path, write_durably
from harness.mount import (CAN_MOUNT, WITHOUT_DEVICE, WITHOUT_IO_URING_SUPPORT, WITHOUT_PASSTHROUGH,
                           Mount, mount_volume)
from harness.nbd_server import serve_nbd
from harness.page_transfers import PAGE_BYTES, Transfer, read_through_pipe, send_page

pytestmark = pytest.mark.skipif(not CAN_MOUNT, reason="needs access to /dev/fuse")

MIB = 1 << 20
STALENESS_TIMEOUT_S = 20  # Far above the bound, for a loaded machine.
DURABLE_WRITE_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_DSYNC


@pytest.fixture(params=[(), WITHOUT_PASSTHROUGH], ids=["default", "without_passthrough"])
def reader(request: pytest.FixtureRequest, shared_cluster: Cluster, volume: str) -> Iterator[Mount]:
    with mount_volume(shared_cluster.config, volume, "--read-only",
                      launcher=request.param) as mount:
        yield mount


@pytest.fixture(params=[(), WITHOUT_IO_URING_SUPPORT], ids=["default", "without_io_uring_support"])
def any_writer(request: pytest.FixtureRequest, shared_cluster: Cluster,
               volume: str) -> Iterator[Mount]:
    with mount_volume(shared_cluster.config, volume, launcher=request.param) as mount:
        yield mount


def splice_page(source: int, target: int) -> int:
    return os.splice(source, target, PAGE_BYTES, offset_src=0)


def read_asynchronously(method: str, descriptor: int, offset: int) -> bytes | int:
    """Return the bytes, or errno."""
    command = [str(word) for word in (BUILD_DIRECTORY / "bin" / "read_asynchronously", method,
                                      descriptor, offset, MIB)]
    result = subprocess.run(command, pass_fds=[descriptor], stdout=subprocess.PIPE,
                            timeout=COMMAND_TIMEOUT_S, check=False)
    return result.returncode or result.stdout


def has_passthrough(reader: Mount) -> bool:
    return "passthrough is unavailable" not in reader.log.read_text()


def assert_mapping_gets_sigbus(descriptor: int) -> None:
    script = "import mmap, sys; print(mmap.mmap(int(sys.argv[1]), 0, access=mmap.ACCESS_COPY)[-1])"
    mapper = subprocess.run([sys.executable, "-c", script, str(descriptor)], pass_fds=[descriptor],
                            timeout=COMMAND_TIMEOUT_S, check=False)
    assert mapper.returncode == -signal.SIGBUS


@pytest.mark.parametrize("transfer", [send_page, splice_page])
def test_reader_transfers_no_overwritten_bytes(writer: Mount, reader: Mount,
                                               transfer: Transfer) -> None:
    write_durably(writer.path / "file", bytes(MIB))
    with open_descriptor(writer.path / "file", DURABLE_WRITE_FLAGS) as output, \
            open_descriptor(reader.path / "file", os.O_RDONLY) as buffered, \
            open_descriptor(reader.path / "file", os.O_RDONLY | os.O_DIRECT) as direct:
        os.posix_fadvise(buffered, 0, MIB, os.POSIX_FADV_WILLNEED)
        for _ in range(3):
            page = os.urandom(PAGE_BYTES)
            os.pwrite(output, page, 0)
            # Some kernels bypass the page cache.
            assert read_through_pipe(transfer, buffered) in (page, errno.EINVAL)
            assert read_through_pipe(transfer, direct) == page


def test_fenced_writer_transfers_no_bytes(shared_cluster: Cluster, volume: str,
                                          writer: Mount) -> None:
    page = os.urandom(PAGE_BYTES)
    write_durably(writer.path / "file", page)
    with open_descriptor(writer.path / "file") as descriptor:
        assert read_through_pipe(send_page, descriptor) in (page, errno.EINVAL)
        with mount_volume(shared_cluster.config, volume):
            assert read_through_pipe(send_page, descriptor) in (errno.EIO, errno.EINVAL)
            assert get_errno(os.pread, descriptor, 1, 0) == errno.EIO
    assert writer.terminate() == 1


def test_copy_from_reader_has_no_overwritten_bytes(writer: Mount, reader: Mount) -> None:
    with open_descriptor(writer.path / "file", DURABLE_WRITE_FLAGS) as output, \
            open_descriptor(writer.path / "copy") as target:
        os.pwrite(output, bytes(PAGE_BYTES), 0)
        with open_descriptor(reader.path / "file", os.O_RDONLY) as source:
            for _ in range(2):
                page = os.urandom(PAGE_BYTES)
                os.pwrite(output, page, 0)
                try:
                    os.copy_file_range(source, target, PAGE_BYTES, 0, 0)
                except OSError as error:
                    assert error.errno == errno.EINVAL
                else:
                    assert os.pread(target, PAGE_BYTES, 0) == page


def test_direct_copy_ends_with_partial_block(any_writer: Mount, reader: Mount,
                                             directory: Path) -> None:
    """dd clears O_DIRECT for that block."""
    for length in (MIB + 5, MIB + PAGE_BYTES, 3 * MIB + 300_001):
        data = os.urandom(length)
        (directory / "file").write_bytes(data)
        run_program("dd", f"if={directory}/file", f"of={any_writer.path}/file", "bs=1M",
                    "oflag=direct")
        for mount in (any_writer, reader):
            run_program("dd", f"if={mount.path}/file", f"of={directory}/copy", "bs=1M",
                        "iflag=direct")
            assert (directory / "copy").read_bytes() == data


def test_tar_is_not_mistaken_for_io_uring(any_writer: Mount) -> None:
    """Both can use O_NONBLOCK without a poll."""
    root, data = any_writer.path, os.urandom(MIB + 5)
    (root / "file").write_bytes(data)
    run_program("tar", "-C", root, "-cf", root / "archive", "--remove-files", "file")
    run_program("tar", "-C", root, "-xf", root / "archive")
    assert (root / "file").read_bytes() == data


def test_writer_copies_range(writer: Mount, reader: Mount) -> None:
    data = os.urandom(3 * MIB)
    (writer.path / "file").write_bytes(data)
    with open_descriptor(writer.path / "file") as source, \
            open_descriptor(writer.path / "copy", DURABLE_WRITE_FLAGS) as target:
        os.lseek(source, 5, os.SEEK_SET)
        while os.copy_file_range(source, target, len(data)):
            pass
        assert (reader.path / "copy").read_bytes() == data[5:]


def test_copy_programs_work_on_both_mounts(writer: Mount, reader: Mount, directory: Path) -> None:
    """They try copy_file_range or sendfile first."""
    data = os.urandom(MIB)
    write_durably(writer.path / "file", data)
    for source in (writer.path / "file", reader.path / "file"):
        for target_directory in (writer.path, directory):
            run_program("cp", source, target_directory / "cp")
            shutil.copyfile(source, target_directory / "shutil")
            for name in ("cp", "shutil"):
                assert (target_directory / name).read_bytes() == data


@pytest.mark.sanitizers
@pytest.mark.parametrize("method, flags", [
    ("io_uring", 0), ("io_uring_worker", 0), ("io_uring", os.O_DIRECT),
    ("io_uring_worker", os.O_DIRECT), ("aio", os.O_DIRECT)])
def test_asynchronous_read_sees_appends(any_writer: Mount, reader: Mount, method: str,
                                        flags: int) -> None:
    def check_read(descriptor: int, offset: int, data: bytes) -> None:
        log = (reader if descriptor == follower else any_writer).log.read_text()
        if flags == os.O_DIRECT:
            is_refused = (descriptor == follower and has_passthrough(reader)
                          and "with O_DIRECT: false" in log and method != "aio")
        else:
            is_refused = "without O_DIRECT: false" in log
        expected = errno.EINVAL if is_refused else data
        result = read_asynchronously(method, descriptor, offset)
        assert result == expected or result == data == b""

    write_durably(any_writer.path / "file", b"")
    with open_descriptor(any_writer.path / "file", DURABLE_WRITE_FLAGS | os.O_APPEND) as output, \
            open_descriptor(reader.path / "file", os.O_RDONLY | flags) as follower, \
            open_descriptor(any_writer.path / "file", os.O_RDONLY | flags) as local_follower:
        for _ in range(2):
            offset = 0
            for length in (1, 100, PAGE_BYTES - 100, 300_000):
                data = os.urandom(length)
                os.write(output, data)
                for descriptor in (follower, local_follower):
                    check_read(descriptor, offset, data)
                offset += length
            os.ftruncate(output, 0)
            os.fsync(output)
            check_read(follower, 0, b"")


def test_cached_size_follows_appends(writer: Mount, reader: Mount) -> None:
    """Neither call need make a request at the cached size, and nothing else reads the size."""
    write_durably(writer.path / "file", b"")
    with open_descriptor(writer.path / "file", DURABLE_WRITE_FLAGS) as output, \
            open_descriptor(reader.path / "file", os.O_RDONLY) as follower:
        os.write(output, b"a")
        wait_until(lambda: read_through_pipe(send_page, follower) in (b"a", errno.EINVAL),
                   "sendfile to see the append", STALENESS_TIMEOUT_S)
        os.write(output, b"bc")
        wait_until(lambda: read_asynchronously("aio", follower, 1) == b"bc",
                   "AIO to see the append", STALENESS_TIMEOUT_S)


def test_seek_to_end_is_current_during_size_notifications(writer: Mount, reader: Mount) -> None:
    write_durably(writer.path / "file", b"")
    with open_descriptor(writer.path / "file", DURABLE_WRITE_FLAGS) as output, \
            open_descriptor(reader.path / "file", os.O_RDONLY) as follower:
        for size in range(1, 1000):
            os.write(output, b"a")
            assert os.lseek(follower, 0, os.SEEK_END) == size
        for size in (PAGE_BYTES + 1, 1, 0):
            os.ftruncate(output, size)
            os.fsync(output)
            assert os.lseek(follower, 0, os.SEEK_END) == size


@pytest.mark.sanitizers
def test_truncation_is_seen_beside_other_attribute_requests(writer: Mount, reader: Mount) -> None:
    """The kernel discards a reply that another overlaps."""
    script = ("import os, select, sys\n"
              "while not select.select([0], [], [], 0)[0]: os.stat(sys.argv[1])")
    write_durably(writer.path / "file", b"")
    with open_descriptor(writer.path / "file", DURABLE_WRITE_FLAGS) as output, \
            open_descriptor(reader.path / "file", os.O_RDONLY) as follower, \
            contextlib.ExitStack() as stack:
        for _ in range(4):
            stack.enter_context(subprocess.Popen(
                [sys.executable, "-c", script, reader.path / "file"], stdin=subprocess.PIPE))
        for size in range(1, 300):
            for expected_size in (MIB + size, size):
                os.ftruncate(output, expected_size)
                os.fsync(output)
                assert os.lseek(follower, 0, os.SEEK_END) == expected_size


def test_detached_reader_sees_truncation(writer: Mount, reader: Mount) -> None:
    write_durably(writer.path / "file", b"data")
    with open_descriptor(reader.path / "file", os.O_RDONLY) as follower:
        run_program("fusermount3", "-uz", reader.path)
        os.truncate(writer.path / "file", 1)
        sync_path(writer.path / "file")
        assert os.lseek(follower, 0, os.SEEK_END) == 1
    assert reader.process.wait(COMMAND_TIMEOUT_S) == 0


def test_open_file_is_renamed_and_truncated(writer: Mount, reader: Mount) -> None:
    """The first lookup of a name locks its directory."""
    write_durably(writer.path / "file", b"data")
    with open_descriptor(reader.path / "file", os.O_RDONLY):
        os.rename(writer.path / "file", writer.path / "renamed")
        os.truncate(writer.path / "renamed", 1)
        sync_path(writer.path / "renamed")
        assert run_program("cat", reader.path / "renamed").stdout == "d"


@pytest.mark.parametrize("size", [1, PAGE_BYTES + 1, MIB])
def test_reader_caches_no_pages(writer: Mount, reader: Mount, size: int) -> None:
    """Neither a mapping nor a size notification may leave a page for sendfile."""
    write_durably(writer.path / "file", b"")
    with open_descriptor(writer.path / "file", DURABLE_WRITE_FLAGS) as output, \
            open_descriptor(reader.path / "file", os.O_RDONLY) as follower:
        os.write(output, b"o" * size)
        assert os.lseek(follower, 0, os.SEEK_END) == size
        os.pwrite(output, b"n", size - 1)
        assert read_through_pipe(lambda source, target: os.sendfile(target, source, size - 1, 1),
                                 follower) in (b"n", errno.EINVAL)
        assert_mapping_gets_sigbus(follower)


def test_writer_transfers_no_overwritten_bytes(writer: Mount) -> None:
    with open_descriptor(writer.path / "file") as descriptor, \
            open_descriptor(writer.path / "file", os.O_RDONLY | os.O_DIRECT) as direct:
        for _ in range(3):
            page = os.urandom(PAGE_BYTES)
            os.pwrite(descriptor, page, 0)
            assert read_through_pipe(send_page, descriptor) in (page, errno.EINVAL)
            assert read_through_pipe(send_page, direct) == page


@pytest.mark.sanitizers
@pytest.mark.parametrize("name", ["file", "file-shm"])
@pytest.mark.parametrize("open_flags", [0, os.O_DIRECT], ids=["buffered", "cleared_direct"])
def test_writer_caches_no_pages(any_writer: Mount, name: str, open_flags: int) -> None:
    with open_descriptor(any_writer.path / name,
                         os.O_RDWR | os.O_CREAT | open_flags) as descriptor:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)
        assert os.write(descriptor, b"o" * MIB) == MIB
        assert_mapping_gets_sigbus(descriptor)
    wait_until(lambda: "has no page cache" in any_writer.log.read_text(), "the advice in the log")


def test_only_scripts_run_from_a_mount(writer: Mount, reader: Mount) -> None:
    run_program("cp", "--archive", "/bin/echo", writer.path)
    (writer.path / "script").write_text("#!/bin/sh\necho text\n")
    (writer.path / "script").chmod(0o755)
    for mount in (writer, reader):
        assert run_program(mount.path / "script").stdout == "text\n"
        assert run_program("env", mount.path / "echo", check=False).returncode != 0
        wait_until(lambda: "running a program" in mount.log.read_text(), "the advice in the log")


@pytest.mark.parametrize("successor", ["mount", "nbd"])
def test_fenced_writer_answers_no_names_or_attributes(shared_cluster: Cluster, volume: str,
                                                      writer: Mount, successor: str) -> None:
    path = writer.path / "file"
    write_durably(path, b"old")
    os.symlink("file", writer.path / "link")
    sync_path(writer.path)
    with open_descriptor(path) as descriptor, contextlib.ExitStack() as stack, \
            concurrent.futures.ThreadPoolExecutor(1) as executor:
        calls: list[Callable[[], object]] = [
            path.stat, lambda: os.fstat(descriptor), lambda: os.lseek(descriptor, 0, os.SEEK_END),
            lambda: os.listdir(writer.path), lambda: os.readlink(writer.path / "link"),
            lambda: os.statvfs(writer.path), path.read_bytes, (writer.path / "absent").stat]
        if successor == "mount":
            opening = executor.submit(
                lambda: stack.enter_context(mount_volume(shared_cluster.config, volume)))
        else:
            opening = executor.submit(
                lambda: stack.enter_context(serve_nbd(shared_cluster.config, volume)).connect())
        while not opening.done():  # Keeps the lease and the kernel's caches in use.
            with contextlib.suppress(OSError):
                path.stat()
        opening.result()
        assert [get_errno(call) for call in calls] == [errno.EIO] * len(calls)
    assert writer.terminate() == 1


def test_paused_writer_leaves_no_attributes_in_kernel(shared_cluster: Cluster, volume: str,
                                                      writer: Mount) -> None:
    path = writer.path / "file"
    write_durably(path, b"old")
    path.stat()
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        pause_processes(writer.process.pid)
        try:
            with mount_volume(shared_cluster.config, volume):
                result = executor.submit(get_errno, path.stat)
                concurrent.futures.wait([result], timeout=0.1)
        finally:
            writer.process.send_signal(signal.SIGCONT)
        assert result.result(COMMAND_TIMEOUT_S) == errno.EIO
    assert writer.terminate() == 1


def test_direct_read_sees_truncation(writer: Mount, reader: Mount) -> None:
    data = os.urandom(MIB)
    write_durably(writer.path / "file", data)
    with open_descriptor(reader.path / "file", os.O_RDONLY | os.O_DIRECT) as descriptor:
        for size, offset in ((9000, 8192), (5000, 5000), (0, 0)):
            os.truncate(writer.path / "file", size)
            sync_path(writer.path / "file")
            assert os.pread(descriptor, PAGE_BYTES // 2, offset) == data[offset:size]


def test_shared_mapping_is_refused(writer: Mount, reader: Mount) -> None:
    write_durably(writer.path / "file", b"data")
    for mount in (writer, reader):
        with open_descriptor(mount.path / "file", os.O_RDONLY) as descriptor:
            assert get_errno(mmap.mmap, descriptor, 0, mmap.MAP_SHARED,
                             mmap.PROT_READ) == errno.ENODEV
    script = ("import mmap, os, sys; descriptor = os.open(sys.argv[1], os.O_DIRECT); "
              "print(mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)[0])")
    result = run_program(sys.executable, "-c", script, reader.path / "file", check=False)
    if not has_passthrough(reader):
        assert result.returncode == -signal.SIGBUS
    else:
        assert os.strerror(errno.ENODEV) in result.stderr


def test_fsync_publishes_modification_time(writer: Mount, reader: Mount) -> None:
    with open_descriptor(writer.path / "file") as descriptor:
        os.write(descriptor, b"old")
        os.utime(descriptor, (0, 0))
        os.pwrite(descriptor, b"new", 0)
        os.fsync(descriptor)
        assert (reader.path / "file").stat().st_mtime_ns == os.fstat(descriptor).st_mtime_ns > 0


@pytest.mark.parametrize("launcher", [(), WITHOUT_DEVICE], ids=["default", "without_device"])
def test_syncfs_waits_for_changes(cluster: Cluster, launcher: tuple[Argument, ...]) -> None:
    cluster.run("mkfs", cluster.create_volume("data"))
    chunkservers = cluster.list_nodes("chunkserver")
    changes: list[Callable[[], object]] = [lambda: os.pwrite(descriptor, b"new", 0),
                                           lambda: (mount.path / "directory").mkdir()]

    def change_and_sync(change: Callable[[], object]) -> None:
        change()
        run_program("sync", "--file-system", mount.path)

    with mount_volume(cluster.config, "data", launcher=launcher) as mount, \
            concurrent.futures.ThreadPoolExecutor() as executor:
        assert not launcher or "every change waits" in mount.log.read_text()
        write_durably(mount.path / "file", b"old")
        with open_descriptor(mount.path / "file") as descriptor:
            for change in changes:
                pause_processes(*(node.pid for node in chunkservers))
                sync = executor.submit(change_and_sync, change)
                finished, _ = concurrent.futures.wait([sync], timeout=0.5)
                for node in chunkservers:
                    os.kill(node.pid, signal.SIGCONT)
                assert not finished, "syncfs returned while no replica could store the change"
                sync.result(COMMAND_TIMEOUT_S)
        mount.kill()
    with mount_volume(cluster.config, "data") as mount:
        assert (mount.path / "file").read_bytes() == b"new" and (mount.path / "directory").is_dir()


def test_ignore_syncfs_writes_behind(start_cluster) -> None:
    """A write to an unavailable chunk returns. The first chunk, which renews the lease, keeps its
    replicas. A write that meets an expired lease waits, so each attempt has its own file."""
    chunk_count, attempt_count = 6, 20
    cluster = start_cluster("--chunkservers", 6)
    cluster.run("mkfs", cluster.create_volume("data", f"{10 * chunk_count}GiB"))
    with concurrent.futures.ThreadPoolExecutor(attempt_count + 1) as executor, \
            mount_volume(cluster.config, "data", "--ignore-syncfs",
                         launcher=WITHOUT_DEVICE) as mount:
        paths = [mount.path / str(index) for index in range(attempt_count * chunk_count)]
        for path in paths:
            path.write_bytes(b"old!")
        replicas = [set(chunk["replicas"]) for chunk in cluster.list_chunks("data")]
        chunk_index = next(index for index, names in enumerate(replicas)
                           if len(names - replicas[0]) >= 2)
        # As SpaceAllocator::ChoosePreferredOffset.
        descriptors = [os.open(path, os.O_WRONLY) for path in paths
                       if path.stat().st_ino % chunk_count == chunk_index]
        for name in sorted(replicas[chunk_index] - replicas[0])[:2]:
            cluster.kill_node(name)
        writes = []
        for descriptor in descriptors:
            os.fstat(descriptor)  # Renews the lease.
            writes.append(executor.submit(os.write, descriptor, b"data"))
            if concurrent.futures.wait(writes, 5, concurrent.futures.FIRST_COMPLETED).done:
                break
        write = next(concurrent.futures.as_completed(writes, COMMAND_TIMEOUT_S))
        assert write.result() == 4
        sync = executor.submit(os.fsync, descriptors[writes.index(write)])
        assert not concurrent.futures.wait([sync], 1).done, "the write's chunk is available"
        mount.kill()
        for descriptor in descriptors:
            assert get_errno(os.close, descriptor) in (errno.ENOTCONN, errno.ECONNABORTED)
