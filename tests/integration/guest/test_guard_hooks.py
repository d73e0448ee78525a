"""cleat-guard on real mounts. It changes the whole kernel, so test_guard.py runs this in a guest.

A mount is paused while it is probed, so a call that sent it a request would not return.
"""

import contextlib
import errno
import fcntl
import mmap
import os
import signal
import subprocess
from pathlib import Path

import pytest

from harness import applications
from harness.cluster import Cluster
from harness.command import BUILD_DIRECTORY, pause_processes, run_program, wait_until
from harness.files import open_descriptor
from harness.guest import is_in_guest
from harness.mount import WITHOUT_PASSTHROUGH, mount_volume

assert is_in_guest(), "run tests/integration/test_guard.py instead"

GUARD = BUILD_DIRECTORY / "bin/cleat-guard"
PAGE = b"p" * 4096
REFUSALS = {
    **dict.fromkeys(("ioctl", "ioctl_i386"), -errno.ENOTTY),
    **dict.fromkeys(("copy_file_range", "copy_file_range_i386"), -errno.EXDEV),
    **dict.fromkeys(("sendfile", "sendfile_i386", "sendfile64_i386", "splice", "splice_i386",
                     "io_uring_splice", "io_uring_read", "aio_read"), -errno.EINVAL),
}
END_OF_FILE = dict.fromkeys(REFUSALS, 0)


@pytest.fixture
def shared_cluster():
    return Cluster(Path(os.environ["CLEAT_CLUSTER_DIRECTORY"]))


@pytest.fixture
def volume():
    return os.environ["CLEAT_VOLUME"]


@pytest.fixture
def file_name(request, writer):
    """Names a new file of one page."""
    append_page(writer.path / request.node.name)
    return request.node.name


@contextlib.contextmanager
def run_guard():
    run_program(GUARD, "start")
    try:
        yield
    finally:
        run_program(GUARD, "stop")
        wait_until(lambda: count_attached_guards() == 0, "the kernel to detach the hooks")


def count_attached_guards(hook_name="CheckRead"):
    return int(run_program("grep", "-c", f"_{hook_name}", "/proc/kallsyms", check=False).stdout)


@contextlib.contextmanager
def start_probe(path, target):
    """Yield a function that returns the result of each call at the present end of `path`."""
    with subprocess.Popen([BUILD_DIRECTORY / "bin/probe_end_of_file", path, target], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        def run_calls():
            print(file=process.stdin, flush=True)
            pairs = (word.split("=") for word in process.stdout.readline().split())
            return {name: int(result) for name, result in pairs}

        assert process.stdout.readline() == "ready\n"
        yield run_calls


@contextlib.contextmanager
def pause_mount(mount):
    pause_processes(mount.process.pid)
    try:
        yield
    finally:
        mount.process.send_signal(signal.SIGCONT)


def append_page(path):
    with open_descriptor(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND) as descriptor:
        os.write(descriptor, PAGE)
        os.fsync(descriptor)


def test_reader_gives_no_false_end_of_file(shared_cluster, volume, writer, file_name):
    """K14."""
    with mount_volume(shared_cluster.config, volume, "--read-only",
                      launcher=WITHOUT_PASSTHROUGH) as reader, \
            start_probe(reader.path / file_name, writer.path / "copy") as run_calls, \
            pause_mount(reader):
        append_page(writer.path / file_name)
        assert run_calls() == END_OF_FILE
        with run_guard():
            assert run_calls() == REFUSALS
            run_program(GUARD, "start")
            wait_until(lambda: count_attached_guards() == 1, "the replacement of the hooks")
            run_program(GUARD, "status")
            assert run_calls() == REFUSALS
        assert run_program(GUARD, "status", check=False).returncode == 1
        wait_until(lambda: run_calls() == END_OF_FILE, "the end of all refusals")


def test_fenced_writer_gives_no_false_end_of_file(shared_cluster, volume, writer, file_name):
    """K13, and K337: the kernel can skip RecordReadOffset, as if that were detached."""
    with start_probe(writer.path / file_name, writer.path / "copy") as run_calls, \
            pause_mount(writer), mount_volume(shared_cluster.config, volume) as successor:
        append_page(successor.path / file_name)
        assert run_calls() == END_OF_FILE
        with run_guard():
            assert run_calls() == REFUSALS
            writer.kill()
            assert run_calls() == REFUSALS
            os.unlink("/sys/fs/bpf/cleat-guard/RecordReadOffset")
            wait_until(lambda: count_attached_guards("RecordRead") == 0, "the hook's detachment")
            assert run_calls() == REFUSALS | {"aio_read": -errno.EAGAIN,
                                              "io_uring_read": -errno.EINTR}


def test_directory_locks_and_mappings_are_refused(writer, reader, file_name):
    """K15."""
    with open_descriptor(writer.path, os.O_RDONLY) as first, \
            open_descriptor(reader.path, os.O_RDONLY) as second:
        for descriptor in (first, second):
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        with run_guard(), open_descriptor(writer.path / file_name, os.O_RDONLY) as regular_file:
            for descriptor in (first, second):
                fcntl.flock(descriptor, fcntl.LOCK_UN)
                for set_lock, mode in ((fcntl.flock, fcntl.LOCK_EX), (fcntl.lockf, fcntl.LOCK_SH)):
                    with pytest.raises(OSError, match=os.strerror(errno.ENOLCK)):
                        set_lock(descriptor, mode)
            fcntl.flock(regular_file, fcntl.LOCK_EX)
            with pytest.raises(OSError, match=os.strerror(errno.ENODEV)):
                mmap.mmap(regular_file, len(PAGE), mmap.MAP_PRIVATE)


def test_other_file_systems_are_unaffected(directory):
    local_file, fuse_file = directory / "file", directory / "fuse/nbd"
    append_page(local_file)
    fuse_file.parent.mkdir()
    with subprocess.Popen(["nbdfuse", fuse_file.parent, "--command", "nbdkit", "-s", "memory",
                           "4096"]), contextlib.ExitStack() as stack:
        wait_until(fuse_file.exists, "nbdfuse")
        stack.callback(run_program, "umount", fuse_file.parent)
        probes = [stack.enter_context(start_probe(*paths))
                  for paths in ((local_file, directory / "copy"), (fuse_file, fuse_file))]
        with run_guard():
            assert [run_calls() for run_calls in probes] == [END_OF_FILE] * 2
            for path in (local_file, fuse_file):
                with open_descriptor(path.parent, os.O_RDONLY) as parent, \
                        open_descriptor(path, os.O_RDONLY) as descriptor:
                    fcntl.flock(parent, fcntl.LOCK_EX)
                    mmap.mmap(descriptor, len(PAGE), mmap.MAP_PRIVATE).close()


def read_asynchronously(method, descriptor, offset, length=len(PAGE)):
    command = [BUILD_DIRECTORY / "bin/read_asynchronously", method, descriptor, offset, length]
    return subprocess.check_output(list(map(str, command)), pass_fds=[descriptor])


def test_reader_repeats_no_bytes_after_setting_direct_flag(reader, file_name):
    """K198: only with O_DIRECT does the guest's kernel lose the offset of an io_uring call."""
    with open_descriptor(reader.path / file_name, os.O_RDONLY) as descriptor:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
        for method in ("io_uring", "io_uring_worker"):
            with pytest.raises(subprocess.CalledProcessError) as failure:
                read_asynchronously(method, descriptor, 0, 2 * len(PAGE))
            assert failure.value.returncode == errno.EINVAL
        assert read_asynchronously("aio", descriptor, 0, 2 * len(PAGE)) == PAGE


def check_supported_reads(path: Path, target: Path):
    with open_descriptor(path, os.O_DIRECT) as descriptor, target.open("wb") as output:
        assert os.sendfile(output.fileno(), descriptor, 0, len(PAGE)) == len(PAGE)
        assert read_asynchronously("aio", descriptor, len(PAGE)) == b""
    with open_descriptor(path, os.O_RDONLY) as descriptor:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
        assert read_asynchronously("aio", descriptor, 0) == PAGE
        assert os.pread(descriptor, len(PAGE), len(PAGE)) == b""


def test_applications_keep_working(writer, reader, directory, file_name):
    with run_guard():
        for mount in (writer, reader):
            check_supported_reads(mount.path / file_name, directory / "copy")
        with open_descriptor(writer.path / file_name, os.O_DIRECT) as descriptor:
            assert read_asynchronously("io_uring_worker", descriptor, 0) == PAGE
            assert read_asynchronously("io_uring", descriptor, len(PAGE)) == b""
        applications.check_cp_and_tar(writer.path, reader.path, directory)
        applications.write_sqlite_rows(writer.path / "sqlite", "")
        applications.check_sqlite_rows(writer.path / "sqlite", "PRAGMA mmap_size=10000000;")
        applications.write_rocksdb_keys(writer.path / "rocksdb")
        applications.check_rocksdb_keys(reader.path / "rocksdb")
