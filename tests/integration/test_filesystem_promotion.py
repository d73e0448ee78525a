"""Read-only database nodes on mounts, their promotion, and the helper of `mount -t cleat`."""

import contextlib
import errno
import fcntl
import os
import signal
from pathlib import Path

import pytest

from harness.command import CLEAT, pause_processes, run_program, wait_until
from harness.files import get_errno, open_descriptor, write_durably
from harness.mount import CAN_MOUNT, WITHOUT_PASSTHROUGH, mount_volume

pytestmark = pytest.mark.skipif(not CAN_MOUNT, reason="needs access to /dev/fuse")

MIB = 1 << 20
MOUNT_HELPER = Path(__file__).parents[2] / "deploy/mount.cleat"


@pytest.mark.sanitizers
@pytest.mark.parametrize("launcher", [(), WITHOUT_PASSTHROUGH], ids=["default", "no_passthrough"])
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_promotion_keeps_open_files(shared_cluster, volume, writer, launcher, fault):
    flags_by_name = {"table": os.O_RDWR, "direct": os.O_RDWR | os.O_DIRECT, "deleted": os.O_RDWR,
                     "grown": os.O_WRONLY | os.O_APPEND, "shrunk": os.O_WRONLY | os.O_APPEND}
    for name in [*flags_by_name, "closed"]:
        write_durably(writer.path / name, b"old")
    (writer.path / "a/b").mkdir(parents=True)
    with contextlib.ExitStack() as stack:
        root = stack.enter_context(
            mount_volume(shared_cluster.config, volume, "--read-only", launcher=launcher)).path
        descriptors = {name: stack.enter_context(open_descriptor(root / name, flags))
                       for name, flags in flags_by_name.items()}
        for descriptor in descriptors.values():
            assert get_errno(os.write, descriptor, b"x") == errno.EROFS
        assert (root / "closed").read_bytes() == b"old" and (root / "a/b").is_dir()
        os.unlink(writer.path / "deleted")
        os.truncate(writer.path / "shrunk", 1)
        for name in ("grown", "closed"):
            write_durably(writer.path / name, b"longer")
        writer.kill() if fault == "kill" else pause_processes(writer.process.pid)

        epoch = shared_cluster.get_report("promote", root)["writer_epoch"]
        assert shared_cluster.get_report("promote", root)["writer_epoch"] == epoch
        for descriptor in descriptors.values():
            assert os.write(descriptor, b"N") == 1
        for name in ("table", "closed"):
            with (root / name).open("ab") as file:
                file.write(b"+")
        assert os.pread(descriptors["deleted"], 9, 0) == b"Nld"
        assert os.pwrite(descriptors["table"], b"end", 4) == 3
        assert os.lseek(descriptors["table"], 0, os.SEEK_END) == 7
        fcntl.lockf(descriptors["table"], fcntl.LOCK_EX)
        with open_descriptor(root / "a/b", os.O_RDONLY) as directory:
            os.rename(root / "a/b", root / "b")
            assert os.listdir(directory) == []
        if fault == "pause":
            writer.process.send_signal(signal.SIGCONT)
            assert get_errno((writer.path / "table").read_bytes) == errno.EIO
            assert "fenced" in shared_cluster.get_error("promote", writer.path)
            writer.kill()
        expected = {"table": b"Nld+end", "direct": b"Nld", "grown": b"longerN", "shrunk": b"oN",
                    "closed": b"longer+"}
        with mount_volume(shared_cluster.config, volume, "--read-only") as other:
            assert {name: (other.path / name).read_bytes() for name in expected} == expected


def test_reader_that_refuses_calls_can_be_promoted(cluster):
    """The reader is paused until its state expires, so the writer writes behind, and then dies."""
    cluster.run("mkfs", cluster.create_volume("db"))
    with contextlib.ExitStack() as stack:
        writer = stack.enter_context(mount_volume(cluster.config, "db", "--ignore-syncfs"))
        reader = stack.enter_context(mount_volume(cluster.config, "db", "--read-only"))
        for name in ("table", "deleted"):
            write_durably(writer.path / name, b"data")
        table = stack.enter_context(open_descriptor(reader.path / "table", os.O_RDWR))
        deleted = stack.enter_context(open_descriptor(reader.path / "deleted", os.O_RDONLY))
        free_count = os.statvfs(writer.path).f_bfree
        pause_processes(reader.process.pid)
        try:  # Starts no child process, which would close its copies of the descriptors.
            os.unlink(writer.path / "deleted")
            wait_until(lambda: os.statvfs(writer.path).f_bfree > free_count, "the reader's expiry")
            (writer.path / "later").mkdir()
            writer.kill()
        finally:
            reader.process.send_signal(signal.SIGCONT)
        assert get_errno(os.pread, table, 4, 0) == errno.EROFS
        cluster.run("promote", reader.path)
        assert os.pread(table, 4, 0) == b"data"
        assert get_errno(os.pread, deleted, 4, 0) == errno.ESTALE


def test_appending_descriptor_reports_no_false_end_of_file(writer, reader, directory):
    if "passthrough is unavailable" in reader.log.read_text():
        pytest.skip("needs FUSE passthrough")
    with (open_descriptor(writer.path / "log") as log,
          open_descriptor(reader.path / "log", os.O_RDWR | os.O_APPEND) as source,
          open_descriptor(directory / "copy") as target):
        for offset in range(20):
            os.write(log, b"x")
            os.fsync(log)
            try:
                assert os.sendfile(target, source, offset, 1) == 1
            except OSError as error:
                assert error.errno == errno.EINVAL


def test_promotion_needs_a_mount_point_and_its_owner(shared_cluster, writer, reader):
    (writer.path / "directory").mkdir()
    for path in (reader.path.parent, reader.path / "directory"):
        assert "not a Cleat mount point" in shared_cluster.get_error("promote", path)
    if os.geteuid() == 0:
        result = run_program("setpriv", "--reuid=65534", "--ambient-caps=+dac_override",
                             "--inh-caps=+dac_override", CLEAT, "promote", reader.path, check=False)
        assert "needs root" in result.stderr
    write_durably(writer.path / "file", b"not fenced")


@pytest.mark.sanitizers
def test_reader_keeps_deleted_file_until_close(writer, reader):
    data = os.urandom(MIB)
    free_count = os.statvfs(writer.path).f_bfree
    for name in ("open", "closed"):
        write_durably(writer.path / name, data)

    def get_used_bytes():
        usage = os.statvfs(writer.path)
        return (free_count - usage.f_bfree) * usage.f_frsize

    with open_descriptor(reader.path / "open", os.O_RDONLY) as descriptor:
        os.unlink(writer.path / "open")
        os.unlink(writer.path / "closed")
        wait_until(lambda: get_used_bytes() <= MIB, "the space of the closed file")
        assert os.pread(descriptor, MIB, 0) == data
        assert os.fstat(descriptor).st_nlink == 0
    wait_until(lambda: get_used_bytes() == 0, "the space of both files")


def test_read_write_open_sees_unsynced_writes(shared_cluster, volume):
    """As PolarDB's `file://` expects. The limit would keep writes behind for a long time."""
    shared_cluster.run("volume", "limit", volume, "--bandwidth", "8MiB")
    with contextlib.ExitStack() as stack:
        writer = stack.enter_context(mount_volume(shared_cluster.config, volume, "--ignore-syncfs"))
        reader = stack.enter_context(mount_volume(shared_cluster.config, volume, "--read-only"))
        source = stack.enter_context(open_descriptor(writer.path / "table"))
        replica = stack.enter_context(open_descriptor(reader.path / "table", os.O_RDWR))
        for index in range(16):
            os.pwrite(source, bytes([index + 1]) * MIB, index % 4 * MIB)
            assert os.pread(replica, 1, (index % 4 + 1) * MIB - 1) == bytes([index + 1])


def test_volume_info_shows_users_and_space(shared_cluster, volume, writer, reader):
    write_durably(writer.path / "file", os.urandom(MIB))
    report = shared_cluster.get_report("volume", "info", volume)
    for role, mount in (("writer", writer), ("reader", reader)):
        assert any(f"a {role} in process {mount.process.pid} " in user for user in report["users"])
    assert report["allocated_bytes"] == report["chunks"][0]["allocated_bytes"]
    result = shared_cluster.run("volume", "resize", volume, "--size", "11GB")
    assert "11GB means 11GiB" in result.stderr


def test_mount_helper(shared_cluster, volume, writer, directory, monkeypatch):
    monkeypatch.setenv("PATH", str(CLEAT.parent), prepend=":")
    write_durably(writer.path / "file", b"data")

    def run_helper(name, options):
        return run_program(MOUNT_HELPER, name, directory, "-n", "-o",
                           f"config={shared_cluster.config},{options}", check=False)

    for name, options, cause in [("absent", "ro", "absent"), (volume, "r0", "'r0'"),
                                 (volume, "rw,remount", "cleat promote")]:
        result = run_helper(name, options)
        assert result.returncode != 0 and cause in result.stderr
    assert run_helper(volume, "ro,_netdev,cache_size=1MiB").returncode == 0
    try:
        assert (directory / "file").read_bytes() == b"data"
        assert get_errno(os.unlink, directory / "file") == errno.EROFS
        assert run_program("mount", "-o", "remount,rw", directory, check=False).returncode != 0
    finally:
        run_program("fusermount3", "-u", directory)
