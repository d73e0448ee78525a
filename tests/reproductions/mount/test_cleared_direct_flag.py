"""Writes through the kernel's cache, by a descriptor whose O_DIRECT fcntl(2) has cleared."""

import concurrent.futures
import ctypes
import errno
import fcntl
import mmap
import os
import threading
from pathlib import Path

import pytest

from harness.files import open_descriptor
from harness.mount import WITHOUT_IO_URING_SUPPORT
from testbed.cluster import start_cluster
from testbed.mounts import (create_file_system, start_mount, start_reader,
                            wait_until_blocked_on_mount, write_and_sync)
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import pause_processes, resume_processes, start_thread
from testbed.timing import poll_until

PAGE_OFFSET = 8192


def try_transfer(function):
    """Return the bytes that `function` has read, or None after EINVAL."""
    try:
        return function()
    except OSError as error:
        assert error.errno == errno.EINVAL
        return None


def map_partial_buffer(cluster):
    """Return 8 KiB of b"N", of which an access to the second page faults."""
    with open_descriptor(cluster.root / "source", os.O_RDWR | os.O_CREAT) as source:
        os.write(source, b"N" * 8192)
        buffer = mmap.mmap(source, 8192)
        os.ftruncate(source, 4096)
    return buffer


def send_to_memory_file(descriptor, offset):
    target = os.memfd_create("target")
    return os.pread(target, os.sendfile(target, descriptor, offset, 4), 0)


@pytest.mark.parametrize("mount_name", ["reader", "writer"])
def test_refused_write_is_read_from_page_cache(mount_name):
    """K818: a descriptor whose O_DIRECT was cleared writes a whole memory page, which is refused:
    with EROFS by a reader without passthrough, or as the first half of an atomic page by a writer
    whose io_uring probe has failed. Control: the descriptor was opened without O_DIRECT."""
    cluster = start_cluster()
    create_file_system(cluster)
    path, _ = start_mount(cluster, "writer", launcher=WITHOUT_IO_URING_SUPPORT)
    write_and_sync(path / "table", b"o" * 16384)
    if mount_name == "reader":
        path, _ = start_reader(cluster, has_passthrough=False)
    other_descriptor = os.open(path / "table", os.O_RDONLY)
    descriptor = os.open(path / "table", os.O_RDWR | (0 if IS_CONTROL else os.O_DIRECT))
    fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)
    buffer = map_partial_buffer(cluster)
    with pytest.raises(OSError):
        os.pwrite(descriptor, buffer, PAGE_OFFSET)
    stored = os.pread(other_descriptor, 4, PAGE_OFFSET)
    results = {"pread": try_transfer(lambda: os.pread(descriptor, 4, PAGE_OFFSET)),
               "sendfile": try_transfer(lambda: send_to_memory_file(other_descriptor, PAGE_OFFSET))}
    check_outcome(set(results.values()) <= {stored, None},
                  f"expected the stored bytes {stored!r} or EINVAL; got {results}")


@pytest.mark.parametrize("buffer_count", [1, 2])
def test_unaligned_append_is_short_after_clearing_direct_flag(buffer_count):
    """K815: appends of 4, 8 and 16 KiB to a file of 100 bytes. The launcher fails the io_uring
    probe, as Linux 6.1 does. Control: the descriptor was opened without O_DIRECT."""
    cluster = start_cluster()
    create_file_system(cluster)
    path, _ = start_mount(cluster, "writer", launcher=WITHOUT_IO_URING_SUPPORT)
    descriptor = os.open(path / "log",
                         os.O_WRONLY | os.O_CREAT | (0 if IS_CONTROL else os.O_DIRECT))
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    os.write(descriptor, bytes(100))
    lengths = [4096, 8192, 16384, 4096]
    written_counts = [os.writev(descriptor, [b"x" * (length // buffer_count)] * buffer_count)
                      if buffer_count > 1 else os.write(descriptor, b"x" * length)
                      for length in lengths]
    check_outcome(written_counts == lengths,
                  f"expected {lengths} written bytes; got {written_counts}")
    assert (path / "log").read_bytes() == bytes(100) + b"x" * sum(lengths)


def test_refused_writes_do_not_block_size_updates():
    """K818: a size notification waits for the page that a refused write has locked, so that write's
    own notification must not wait for it."""
    def repeat_refused_writes():
        while not is_finished.is_set():
            with pytest.raises(OSError) as failure:
                os.pwrite(descriptor, b"N" * (4096 + 100), 0)
            assert failure.value.errno == errno.EROFS

    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer")
    write_and_sync(writer_path / "log", b"o" * 4096)
    path, _ = start_reader(cluster, has_passthrough=False)
    descriptor = os.open(path / "log", os.O_RDWR | os.O_DIRECT)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)
    is_finished = threading.Event()
    thread = start_thread(repeat_refused_writes)
    for size_bytes in range(4097, 4197):
        write_and_sync(writer_path / "log", b"o", size_bytes - 1)
        assert (path / "log").stat().st_size == size_bytes
    assert thread.is_alive()
    is_finished.set()
    thread.join()


def test_pending_write_is_read_from_page_cache():
    """K855: without the guard, sendfile(2) reads a page of a paused writer beside a write through
    such a descriptor, which will be refused as the first half of an atomic page. Control: the
    write has ended before."""
    cluster = start_cluster()
    create_file_system(cluster)
    path, mount = start_mount(cluster, "writer", launcher=WITHOUT_IO_URING_SUPPORT)
    write_and_sync(path / "table", b"o" * 16384)
    descriptor = os.open(path / "table", os.O_RDWR | os.O_DIRECT)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)
    os.pwrite(descriptor, b"o", 0)  # The first write asks for extended attributes.
    pool = concurrent.futures.ThreadPoolExecutor()
    pause_processes([] if IS_CONTROL else [mount.pid])
    write = pool.submit(os.pwrite, descriptor, map_partial_buffer(cluster), 0)
    if IS_CONTROL:
        concurrent.futures.wait([write])
    else:
        wait_until_blocked_on_mount(os.getpid())
    read = pool.submit(try_transfer, lambda: send_to_memory_file(descriptor, 0))
    concurrent.futures.wait([read], timeout=10)
    resume_processes([mount.pid])
    assert write.exception().errno == errno.EINVAL
    check_outcome(read.result() in (b"oooo", None),
                  f"expected b'oooo' or EINVAL; got {read.result()}")


def map_fuse_buffer(cluster):
    """Return 4 KiB of b"N", and the FUSE server that the first access to them waits for."""
    (cluster.root / "source").write_bytes(b"N" * 4096)
    path = cluster.root / "fuse-source"
    path.touch()
    server = cluster.spawn_process("nbdfuse", path, "--command", "nbdkit", "-s", "file",
                                   cluster.root / "source")
    server.wait_until_ready(lambda: path.stat().st_size)
    with open_descriptor(path, os.O_RDONLY) as source:
        return mmap.mmap(source, 4096, mmap.MAP_PRIVATE, mmap.PROT_READ), server


def is_blocked_in_page_fault(descriptor):
    """Whether a thread of this process waits for a page during a system call on `descriptor`."""
    return any((task / "syscall").read_text().split()[1:2] == [hex(descriptor)]
               and (task / "wchan").read_text().startswith("folio_wait_bit")
               for task in Path("/proc/self/task").iterdir())


def test_pending_write_is_read_from_page_cache_of_reader():
    """K855: the same on a reader, which refuses the write. The write first asks for an extended
    attribute, so the reader is paused later, once the write has ended or faults in its buffer.
    Control: the write has ended before the read."""
    cluster = start_cluster()
    create_file_system(cluster)
    write_and_sync(start_mount(cluster, "writer")[0] / "table", b"o" * 16384)
    path, mount = start_reader(cluster, has_passthrough=False)
    buffer, buffer_server = map_fuse_buffer(cluster)
    descriptor = os.open(path / "table", os.O_RDWR | os.O_DIRECT)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)
    pool = concurrent.futures.ThreadPoolExecutor()
    pause_processes([buffer_server.pid])
    write = pool.submit(os.pwrite, descriptor, buffer, 0)
    assert poll_until(lambda: write.done() or is_blocked_in_page_fault(descriptor))
    pause_processes([] if IS_CONTROL else [mount.pid])
    resume_processes([buffer_server.pid])
    if IS_CONTROL or write.done():
        concurrent.futures.wait([write])
    else:
        wait_until_blocked_on_mount(os.getpid())
    read = pool.submit(try_transfer, lambda: send_to_memory_file(descriptor, 0))
    concurrent.futures.wait([read], timeout=10)
    resume_processes([mount.pid])
    assert write.exception().errno == errno.EROFS
    check_outcome(read.result() in (b"oooo", None),
                  f"expected b'oooo' or EINVAL; got {read.result()}")


def test_reader_shows_no_file_capability():
    """K855: a reader reports that attribute only to the kernel's check before a change.
    Control: the file is opened without O_DIRECT."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    write_and_sync(start_mount(cluster, "writer")[0] / "table", b"o")
    path, _ = start_reader(cluster, has_passthrough=False)
    descriptor = os.open(path / "table", os.O_RDWR | (0 if IS_CONTROL else os.O_DIRECT))
    library = ctypes.CDLL(None, use_errno=True)
    for buffer_bytes in (0, 64):
        result = library.fgetxattr(descriptor, b"security.capability",
                                   ctypes.create_string_buffer(64), ctypes.c_size_t(buffer_bytes))
        check_outcome((result, ctypes.get_errno()) == (-1, errno.ENODATA),
                      f"expected ENODATA; got {result} and errno {ctypes.get_errno()}")
    cluster.run("promote", path)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)
    assert os.pwrite(descriptor, b"N", 0) == 1
