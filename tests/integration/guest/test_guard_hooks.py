"""cleat-guard on real mounts. It changes the whole kernel, so test_guard.py runs this in a guest.

A mount is paused while it is probed, so a call that sent it a request would not return.
"""

import concurrent.futures
import contextlib
import errno
import fcntl
import mmap
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

from harness import applications
from harness.cluster import Cluster
from harness.command import (BUILD_DIRECTORY, COMMAND_TIMEOUT_S, get_error, pause_processes,
                             run_program, wait_until)
from harness.files import open_descriptor
from harness.guest import is_in_guest
from harness.mount import WITHOUT_PASSTHROUGH, mount_volume
from harness.nfs import mount_through_nfs
from harness.split_calls import (IOCB_CMD_PREADV, IOCB_CMD_PWRITEV, kill_writer_during_fault,
                                 transfer_with_aio)

assert is_in_guest(), "run tests/integration/test_guard.py instead"

GUARD = BUILD_DIRECTORY / "bin/cleat-guard"
PAGE = b"p" * 4096
REFUSALS = {
    **dict.fromkeys(("ioctl", "ioctl_i386"), -errno.ENOTTY),
    **dict.fromkeys(("copy_file_range", "copy_file_range_i386"), -errno.EXDEV),
    **dict.fromkeys(("sendfile", "sendfile_i386", "sendfile64_i386", "splice", "splice_i386",
                     "io_uring_splice", "io_uring_read", "aio_read"), -errno.EINVAL),
}
IS_LINUX_6_1 = os.uname().release.startswith("6.1.")
# Without the guard, Linux 6.1 sends a request for a splice.
END_OF_FILE = {name: 0 for name in REFUSALS
               if not (IS_LINUX_6_1 and ("splice" in name or "sendfile" in name))}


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
        run_program(GUARD, "stop", "--force")
        wait_until(lambda: count_attached_guards() == 0, "the kernel to detach the hooks")


def count_attached_guards(hook_name="CheckRead"):
    return int(run_program("grep", "-c", f"_{hook_name}", "/proc/kallsyms", check=False).stdout)


@contextlib.contextmanager
def start_probe(path, target):
    """Yield a function that returns the result of each call at the present end of `path`."""
    with subprocess.Popen([BUILD_DIRECTORY / "bin/probe_end_of_file", path, target], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        def run_calls(is_guarded=True):
            print("" if is_guarded or not IS_LINUX_6_1 else "no-splices", file=process.stdin,
                  flush=True)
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
        assert run_calls(is_guarded=False) == END_OF_FILE
        with run_guard():
            assert run_calls() == REFUSALS
            run_program(GUARD, "start")
            wait_until(lambda: count_attached_guards() == 1, "the replacement of the hooks")
            run_program(GUARD, "status")
            assert run_calls() == REFUSALS
        assert run_program(GUARD, "status", check=False).returncode == 1
        wait_until(lambda: run_calls(is_guarded=False) == END_OF_FILE, "the end of refusals")


def test_fenced_writer_gives_no_false_end_of_file(shared_cluster, volume, writer, file_name):
    """K13, and K337: the kernel can skip RecordReadOffset, as if that were detached."""
    with start_probe(writer.path / file_name, writer.path / "copy") as run_calls, \
            pause_mount(writer), mount_volume(shared_cluster.config, volume) as successor:
        append_page(successor.path / file_name)
        assert run_calls(is_guarded=False) == END_OF_FILE
        with run_guard():
            assert run_calls() == REFUSALS
            writer.kill()
            assert run_calls() == REFUSALS
            os.unlink("/sys/fs/bpf/cleat-guard/RecordReadOffset")
            wait_until(lambda: count_attached_guards("RecordRead") == 0, "the hook's detachment")
            assert run_calls() == REFUSALS | {"aio_read": -errno.EAGAIN,
                                              "io_uring_read": -errno.EINTR}


def read_cached_size(descriptor):
    return int(run_program("stat", "--cached=always", "--dereference", "--format=%s",
                           f"/proc/{os.getpid()}/fd/{descriptor}").stdout)


def test_default_mount_needs_guard(shared_cluster, volume, writer, file_name, directory):
    """K13, K14, K15: the refusal fences no writer. K302: a guarded mount raises no size."""
    config, path = directory / "client.toml", directory / "mount"
    config.write_text(shared_cluster.config.read_text().replace("allow_unguarded_mounts", "#"))
    path.mkdir()
    assert "cleat-guard start" in get_error("--config", config, "mount", volume, path)
    append_page(writer.path / file_name)
    writer.kill()
    with run_guard(), mount_volume(config, volume) as mount:
        descriptor = os.open(mount.path / file_name, os.O_RDONLY)
        with mount_volume(config, volume):
            with pytest.raises(OSError, match=os.strerror(errno.EIO)):
                os.pread(descriptor, 1, 0)
            time.sleep(1)
            assert read_cached_size(descriptor) == 2 * len(PAGE)
        mount.kill()
    with contextlib.suppress(OSError):
        os.close(descriptor)


def test_mount_does_not_outlast_guard(shared_cluster, volume, directory):
    """K1130: `stop` also sees a mount in another namespace."""
    config = directory / "client.toml"
    config.write_text(shared_cluster.config.read_text().replace("allow_unguarded_mounts", "#"))
    with run_guard():
        with mount_volume(config, volume, launcher=["unshare", "--mount"]) as mount:
            assert str(mount.path) in run_program(GUARD, "stop", check=False).stderr
            run_program(GUARD, "start")
            wait_until(lambda: count_attached_guards() == 1, "the replacement of the hooks")
            append_page(Path(f"/proc/{mount.process.pid}/root{mount.path}/guarded"))
            run_program(GUARD, "stop", "--force")
            assert mount.process.wait(COMMAND_TIMEOUT_S) == 1
            assert "the guard is not active" in mount.log.read_text()
        run_program(GUARD, "start")
        run_program(GUARD, "stop")


def test_call_with_many_buffers_splits_no_page(writer, file_name):
    """K15: a request holds 256 buffers."""
    path = writer.path / file_name
    with open_descriptor(path, os.O_RDWR) as descriptor:
        os.pwrite(descriptor, PAGE * 4, 0)
        with run_guard():
            for opcode in (IOCB_CMD_PWRITEV, IOCB_CMD_PREADV):
                assert transfer_with_aio(descriptor, opcode, 512) == -errno.EINVAL
                assert transfer_with_aio(descriptor, opcode, 256, spans_pages=True) == -errno.EINVAL
            assert transfer_with_aio(descriptor, IOCB_CMD_PREADV, 257) == -errno.EINVAL
            assert transfer_with_aio(descriptor, IOCB_CMD_PREADV, 128, spans_pages=True) == 32 * 128
            assert path.read_bytes() == PAGE * 4
            for buffer_count, offset in ((256, 0), (500, 0), (512, 32)):  # No page is split.
                assert transfer_with_aio(descriptor, IOCB_CMD_PWRITEV, buffer_count,
                                         offset) == 32 * buffer_count


def test_killed_unknown_caller_tears_no_page(shared_cluster, volume):
    """K722."""
    with mount_volume(shared_cluster.config, volume,
                      launcher=["unshare", "--pid", "--kill-child"]) as mount:
        mount_pid = int(run_program("pgrep", "--parent", mount.process.pid).stdout)
        with open_descriptor(mount.path / "table") as descriptor:
            def is_page_torn():
                os.pwrite(descriptor, PAGE * 2, 0)
                kill_writer_during_fault(descriptor, mount_pid)
                return os.pread(descriptor, 2 * len(PAGE), 0) != PAGE * 2

            wait_until(is_page_torn, "a torn page without the guard")
            with run_guard():
                wait_until(lambda: is_page_torn() or "within a page" in mount.log.read_text(),
                           "a refusal")
                assert os.pread(descriptor, 2 * len(PAGE), 0) == PAGE * 2
                assert os.pwrite(descriptor, PAGE, 0) == len(PAGE)
        mount.kill()


def test_pending_write_is_not_read_from_page_cache(writer, reader, file_name):
    """K855: on the guest's kernel, a writer's file with O_DIRECT in open(2) has a page cache."""
    def read_beside_write():
        with open_descriptor(writer.path / file_name, os.O_RDWR | os.O_DIRECT) as descriptor, \
                concurrent.futures.ThreadPoolExecutor() as pool:
            os.pwrite(descriptor, PAGE, 0)  # The first write asks for extended attributes.
            fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)
            with pause_mount(writer):
                pool.submit(os.pwrite, descriptor, b"N" * len(PAGE), 0)
                wait_until(lambda: any(path.read_text() == "request_wait_answer" for path in
                                       Path("/proc/self/task").glob("*/wchan")), "the request")
                return os.pread(descriptor, 1, 0)

    assert read_beside_write() == b"N"
    with run_guard():
        with pytest.raises(OSError, match=os.strerror(errno.EINVAL)):
            read_beside_write()
        assert (reader.path / file_name).read_bytes() == b"N" * len(PAGE)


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


def test_fifo_locks_are_refused(writer, reader):
    """K1072."""
    os.mkfifo(writer.path / "fifo")
    with open_descriptor(writer.path / "fifo", os.O_RDWR) as first, \
            open_descriptor(reader.path / "fifo", os.O_RDWR) as second, run_guard():
        for descriptor in (first, second):
            for set_lock in (fcntl.flock, fcntl.lockf):
                with pytest.raises(OSError, match=os.strerror(errno.ENOLCK)):
                    set_lock(descriptor, fcntl.LOCK_EX)
        assert os.write(first, b"x") == 1 and os.read(first, 1) == b"x"


def test_other_file_systems_are_unaffected(directory):
    local_file, fuse_file = directory / "file", directory / "fuse/nbd"
    append_page(local_file)
    fuse_file.parent.mkdir()
    with subprocess.Popen(["nbdfuse", fuse_file.parent, "--command", "nbdkit", "-s", "memory",
                           "4096"]), contextlib.ExitStack() as stack:
        wait_until(fuse_file.exists, "nbdfuse")
        stack.callback(run_program, "umount", fuse_file.parent)
        # The tmpfs of Linux 6.1 has no O_DIRECT.
        targets = {fuse_file: fuse_file} | ({} if IS_LINUX_6_1 else {local_file: local_file})
        probes = [stack.enter_context(start_probe(*paths)) for paths in targets.items()]
        with run_guard():
            assert all(run_calls(is_guarded=False) == END_OF_FILE for run_calls in probes)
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


def test_leases_are_refused(writer, reader, file_name):
    """K1224."""
    with open_descriptor(reader.path / file_name, os.O_RDONLY) as read_only_file, \
            open_descriptor(writer.path / file_name, os.O_RDWR) as writable_file, \
            tempfile.TemporaryFile() as local_file:
        fcntl.fcntl(read_only_file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        with run_guard():
            fcntl.fcntl(read_only_file, fcntl.F_SETLEASE, fcntl.F_UNLCK)
            for descriptor, mode in ((read_only_file, fcntl.F_RDLCK),
                                     (writable_file, fcntl.F_WRLCK)):
                with pytest.raises(OSError, match=os.strerror(errno.EINVAL)):
                    fcntl.fcntl(descriptor, fcntl.F_SETLEASE, mode)
            fcntl.lockf(writable_file, fcntl.LOCK_EX)
            fcntl.fcntl(local_file, fcntl.F_SETLEASE, fcntl.F_WRLCK)


def test_nfs_client_gets_no_delegation(writer, reader, file_name, tmp_path):
    """K1224. With one, it would serve each later open from its cache."""
    def list_delegations():
        return [line for line in Path("/proc/locks").read_text().splitlines() if "DELEG" in line]

    (tmp_path / file_name).write_bytes(PAGE)
    with run_guard():
        if IS_LINUX_6_1:
            with mount_through_nfs(reader.path) as path:
                assert (path / file_name).read_bytes() == PAGE
                append_page(writer.path / file_name)
                assert (path / file_name).read_bytes() == 2 * PAGE
                assert not list_delegations()
        else:
            for mount in (reader, writer):
                with pytest.raises(OSError, match=os.strerror(errno.EINVAL)), \
                        mount_through_nfs(mount.path):
                    pass
        with mount_through_nfs(tmp_path) as path, open(path / file_name, "rb"):
            assert list_delegations()
