"""`cleat mkfs`, `cleat mount` and `cleat fsck`, through system calls."""

import contextlib
import errno
import fcntl
import mmap
import os
import random
import sqlite3
import stat
import threading
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.command import COMMAND_TIMEOUT_S, run_program, wait_until
from harness.files import get_errno, open_descriptor, sync_path, write_durably
from harness.mount import CAN_MOUNT, Mount, mount_volume
from harness.nbd_server import serve_nbd

pytestmark = pytest.mark.skipif(not CAN_MOUNT, reason="needs access to /dev/fuse")

MIB = 1 << 20
GIB = 1 << 30
PAGE_BYTES = 16384
RUN_AS_NOBODY = ("setpriv", "--reuid=65534", "--regid=65534", "--clear-groups")


@pytest.mark.sanitizers
def test_names_and_attributes_survive_remount(shared_cluster: Cluster, volume: str) -> None:
    name = "zażółć, 'a b'\n"
    data = os.urandom(3 * MIB + 5)
    with mount_volume(shared_cluster.config, volume) as mount:
        root = mount.path
        (root / "a/b").mkdir(parents=True)
        (root / "a/b/old").write_bytes(data)
        (root / "a/b" / name).write_bytes(b"replaced")
        os.rename(root / "a/b/old", root / "a/b" / name)
        os.rename(root / "a/b", root / "c")
        os.link(root / "c" / name, root / "hard")
        os.symlink(f"c/{name}", root / "soft")
        os.mkfifo(root / "fifo")
        os.chmod(root / "hard", 0o640)
        with (root / "hard").open("ab") as file:
            file.write(b"tail")
        os.utime(root / "hard", ns=(-1, 1234567890123456789))
        for index in range(300):
            (root / "a" / f"{index:0200}").touch()
        assert get_errno(os.rmdir, root / "c") == errno.ENOTEMPTY
        assert get_errno(os.mkdir, root / ("x" * 256)) == errno.ENAMETOOLONG
        assert get_errno(os.truncate, root / "hard", 1 << 60) == errno.EFBIG
    with mount_volume(shared_cluster.config, volume) as mount:
        root = mount.path
        assert sorted(os.listdir(root)) == ["a", "c", "fifo", "hard", "soft"]
        assert sorted(os.listdir(root / "a")) == [f"{index:0200}" for index in range(300)]
        assert (root / "soft").read_bytes() == data + b"tail"
        status = (root / "hard").stat()
        assert (status.st_mode, status.st_nlink, status.st_atime_ns, status.st_mtime_ns) == (
            stat.S_IFREG | 0o640, 2, -1, 1234567890123456789)
        assert (root / "fifo").is_fifo() and root.stat().st_nlink == 4


@pytest.mark.skipif(os.geteuid() != 0, reason="changes the user")
def test_owners_and_modes_are_enforced(writer: Mount) -> None:
    path = writer.path / "file"
    path.write_text("contents")
    path.chmod(0o600)
    command = (*RUN_AS_NOBODY, "cat", path)
    assert "Permission denied" in run_program(*command, check=False).stderr
    os.chown(path, 65534, 65534)
    assert run_program(*command).stdout == "contents"


@pytest.mark.skipif(os.geteuid() != 0, reason="changes the user")
def test_unprivileged_change_clears_set_id_bits(writer: Mount) -> None:
    path, group_id = writer.path / "file", 1234
    scripts = ['echo text >> "$0"', ': > "$0"', 'truncate --size=1 "$0"', 'fallocate -l 1M "$0"',
               'fallocate --punch-hole -l 4K "$0"',
               'dd if=/dev/urandom of="$0" bs=4K count=1 conv=notrunc oflag=direct',
               '/usr/bin/python3 -c "import os; os.copy_file_range(3, 3, 1, 0, 1)" 3<> "$0"']
    as_member = (*RUN_AS_NOBODY[:-1], f"--groups={group_id}")
    cases = [(RUN_AS_NOBODY, 0o6777, 0o777), (RUN_AS_NOBODY, 0o2666, 0o666),
             (RUN_AS_NOBODY, 0o6666, 0o666), (as_member, 0o6666, 0o2666),
             (as_member, 0o2676, 0o676), (("env",), 0o6777, 0o6777),
             (("setpriv", "--bounding-set=-fsetid"), 0o6666, 0o666)]

    def run_change(launcher: tuple[str, ...], script: str, mode: int) -> int:
        path.write_bytes(bytes(PAGE_BYTES))
        os.chown(path, 65534, group_id)
        path.chmod(mode)
        run_program(*launcher, "sh", "-c", script, path)
        return stat.S_IMODE(path.stat().st_mode)

    for launcher, mode, expected_mode in cases:
        for script in scripts:
            assert run_change(launcher, script, mode) == expected_mode, (launcher, script, mode)
    assert run_change(RUN_AS_NOBODY, 'chgrp 65534 "$0"', 0o2666) == 0o666


def test_seek_finds_data_and_holes(writer: Mount, reader: Mount) -> None:
    with open_descriptor(writer.path / "file") as descriptor:
        os.pwrite(descriptor, b"a", 0)
        os.pwrite(descriptor, b"b", GIB)
        os.ftruncate(descriptor, 2 * GIB)
        os.fsync(descriptor)
    with open_descriptor(reader.path / "file", os.O_RDONLY) as descriptor:
        assert os.lseek(descriptor, 5, os.SEEK_DATA) == 5
        assert os.lseek(descriptor, 5, os.SEEK_HOLE) == 65536
        assert os.lseek(descriptor, MIB, os.SEEK_HOLE) == MIB
        assert os.lseek(descriptor, MIB, os.SEEK_DATA) == GIB
        last_hole = os.lseek(descriptor, GIB, os.SEEK_HOLE)
        assert GIB < last_hole <= GIB + 16 * MIB
        assert get_errno(os.lseek, descriptor, last_hole, os.SEEK_DATA) == errno.ENXIO
        assert get_errno(os.lseek, descriptor, 2 * GIB, os.SEEK_HOLE) == errno.ENXIO


def test_locks_exclude_other_processes(writer: Mount) -> None:
    path = writer.path / "file"
    lock_script = "import fcntl, sys; fcntl.lockf(open(sys.argv[1], 'r+'), 6)"  # LOCK_EX | LOCK_NB
    commands = [("flock", "--nonblock", path, "true"), ("python3", "-c", lock_script, path)]
    with open_descriptor(path) as descriptor:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        assert [run_program(*command, check=False).returncode for command in commands] == [1, 1]
    assert [run_program(*command, check=False).returncode for command in commands] == [0, 0]


def test_unlinked_file_exists_until_closed(writer: Mount) -> None:
    free_blocks = os.statvfs(writer.path).f_bfree
    with open_descriptor(writer.path / "file") as descriptor:
        os.write(descriptor, b"a" * MIB)
        os.unlink(writer.path / "file")
        os.write(descriptor, b"b")
        assert os.pread(descriptor, 10, MIB - 1) == b"ab"
        assert os.statvfs(writer.path).f_bfree < free_blocks
    wait_until(lambda: os.statvfs(writer.path).f_bfree == free_blocks, "the space to be freed")


def test_file_spans_chunks_after_resize(shared_cluster: Cluster, volume: str, writer: Mount,
                                        reader: Mount) -> None:
    data = os.urandom(2 * MIB)
    with open_descriptor(writer.path / "file") as descriptor:
        assert get_errno(os.posix_fallocate, descriptor, 0, 15 * GIB) == errno.ENOSPC
        shared_cluster.run("volume", "resize", volume, "--size", "20GiB")
        os.posix_fallocate(descriptor, 0, 15 * GIB)
        # Inode 2 starts at the start of the data area, 512 MiB and 64 KiB into the volume.
        offset = 10 * GIB - 513 * MIB
        os.pwrite(descriptor, data, offset)
        os.fsync(descriptor)
    with open_descriptor(reader.path / "file", os.O_RDONLY) as descriptor:
        assert os.pread(descriptor, len(data) + 2, offset - 1) == b"\0" + data + b"\0"
    usage = os.statvfs(reader.path)
    assert 4 * GIB < usage.f_bfree * usage.f_frsize < 5 * GIB


@pytest.mark.sanitizers
def test_reader_sees_synced_changes_at_once(writer: Mount, reader: Mount) -> None:
    assert not (reader.path / "file").exists()
    write_durably(writer.path / "file", b"")
    with open_descriptor(writer.path / "file", os.O_WRONLY | os.O_DSYNC) as output, \
            open_descriptor(reader.path / "file", os.O_RDONLY) as follower:
        for index in range(1, 100):
            data = os.urandom(index * 1000)
            os.pwrite(output, data, 0)
            assert os.pread(follower, MIB, 0) == data
            assert os.fstat(follower).st_size == len(data)
    os.rename(writer.path / "file", writer.path / "renamed")
    sync_path(writer.path)
    assert os.listdir(reader.path) == ["renamed"] and not (reader.path / "file").exists()
    assert get_errno((reader.path / "new").touch) == errno.EROFS


@pytest.mark.parametrize("open_flags", [os.O_DIRECT, 0], ids=["open", "fcntl"])
def test_reader_sees_direct_write_at_once(shared_cluster: Cluster, volume: str, writer: Mount,
                                          reader: Mount, open_flags: int) -> None:
    write_durably(writer.path / "file", bytes(MIB))
    shared_cluster.run("volume", "limit", volume, "--bandwidth", "32MiB")
    with open_descriptor(writer.path / "file", os.O_WRONLY | open_flags) as output, \
            open_descriptor(reader.path / "file", os.O_RDONLY) as follower:
        fcntl.fcntl(output, fcntl.F_SETFL, os.O_DIRECT)
        for size in range(MIB, 16 * MIB, MIB):
            for offset in (0, size):
                data = os.urandom(MIB)
                os.pwrite(output, data, offset)
                assert os.pread(follower, 16, offset) == data[:16]
            assert os.fstat(follower).st_size == size + MIB


def test_reader_does_not_see_reused_space(shared_cluster: Cluster, volume: str, writer: Mount,
                                          reader: Mount) -> None:
    write_durably(writer.path / "old", b"o" * MIB)
    with open_descriptor(reader.path / "old", os.O_RDONLY) as descriptor:
        os.unlink(writer.path / "old")
        usage = os.statvfs(writer.path)
        # Only a writer that lacks space takes that of a reader's open file.
        wait_until(lambda: run_program("fallocate", "--length", usage.f_blocks * usage.f_frsize,
                                       writer.path / "new", check=False).returncode == 0, "reuse")
        write_durably(writer.path / "new", b"n" * MIB)
        assert get_errno(os.pread, descriptor, MIB, 0) == errno.ESTALE


@pytest.mark.parametrize("flags", [0, os.O_DIRECT], ids=["buffered", "direct"])
def test_page_write_is_atomic(writer: Mount, reader: Mount, directory: Path, flags: int) -> None:
    """The source is unaligned and not yet faulted in, so the page cache could split the write."""
    page_count = 250
    source_path = directory / "source"
    source_path.write_bytes(
        bytes(100) + b"".join(bytes([index]) * PAGE_BYTES for index in range(page_count)))
    write_durably(writer.path / "file", bytes(PAGE_BYTES))

    def write_pages() -> None:
        with open_descriptor(source_path) as source_descriptor, \
                mmap.mmap(source_descriptor, 0) as source, memoryview(source) as view, \
                open_descriptor(writer.path / "file", os.O_WRONLY | os.O_DSYNC | flags) as output:
            for index in list(range(page_count)) * 4:
                source.madvise(mmap.MADV_DONTNEED)
                with view[100 + index * PAGE_BYTES:][:PAGE_BYTES] as page:
                    assert os.pwrite(output, page, 0) == PAGE_BYTES

    thread = threading.Thread(target=write_pages)
    thread.start()
    pages = set()
    with open_descriptor(reader.path / "file", os.O_RDONLY) as descriptor:
        while thread.is_alive():
            pages.add(os.pread(descriptor, PAGE_BYTES, 0))
    assert len(pages) > 1 and all(page == page[:1] * PAGE_BYTES for page in pages)
    assert (reader.path / "file").read_bytes() == bytes([page_count - 1]) * PAGE_BYTES


def test_new_writer_fences_old_one(shared_cluster: Cluster, volume: str, writer: Mount) -> None:
    write_durably(writer.path / "old", b"o" * MIB)
    with open_descriptor(writer.path / "old") as descriptor, \
            mount_volume(shared_cluster.config, volume) as successor:
        assert (successor.path / "old").read_bytes() == b"o" * MIB
        os.truncate(successor.path / "old", 0)
        write_durably(successor.path / "new", b"n" * MIB)
        assert get_errno(os.pread, descriptor, MIB, 0) == errno.EIO
        assert get_errno(os.pwrite, descriptor, b"x", 0) == errno.EIO
        assert (successor.path / "new").read_bytes() == b"n" * MIB
    assert writer.terminate() == 1 and "fenced" in writer.log.read_text()


@pytest.mark.parametrize("offset", [2 * PAGE_BYTES, 2 * MIB, 4 * MIB], ids=["scan", "hole", "end"])
def test_fenced_writer_answers_no_read_from_memory(shared_cluster: Cluster, volume: str,
                                                   writer: Mount, offset: int) -> None:
    with open_descriptor(writer.path / "file") as descriptor:
        os.write(descriptor, b"o" * MIB)
        os.ftruncate(descriptor, 4 * MIB)
        os.fsync(descriptor)
        for index in range(2):
            assert os.pread(descriptor, PAGE_BYTES, index * PAGE_BYTES) == b"o" * PAGE_BYTES
        with mount_volume(shared_cluster.config, volume) as successor, \
                open_descriptor(successor.path / "file", os.O_WRONLY | os.O_DSYNC) as output:
            os.pwrite(output, b"n", offset)
            assert get_errno(os.pread, descriptor, PAGE_BYTES, offset) == errno.EIO
    assert writer.terminate() == 1


def test_fenced_writer_cannot_sync(shared_cluster: Cluster, volume: str, writer: Mount) -> None:
    write_durably(writer.path / "file", b"old")
    with open_descriptor(writer.path / "file") as descriptor, \
            mount_volume(shared_cluster.config, volume) as successor:
        try:
            assert os.write(descriptor, b"new") == 3
        except OSError as error:  # A renewal of the lease has found the fence.
            assert error.errno == errno.EIO
            wait_until(lambda: "fenced" in writer.log.read_text(), "the fence to be logged")
        assert get_errno(os.fsync, descriptor) == errno.EIO
        assert (successor.path / "file").read_bytes() == b"old"
    assert writer.terminate() == 1


def test_external_unmount_syncs_and_exits(writer: Mount, reader: Mount) -> None:
    data = random.randbytes(8 * MIB)
    (writer.path / "file").write_bytes(data)
    run_program("fusermount3", "-u", writer.path)
    assert writer.process.wait(COMMAND_TIMEOUT_S) == 0
    assert (reader.path / "file").read_bytes() == data


@pytest.mark.parametrize("journal_mode", ["delete", "wal"])
def test_sqlite_keeps_commits_after_kill(shared_cluster: Cluster, volume: str, writer: Mount,
                                         journal_mode: str) -> None:
    set_locking_mode = f"PRAGMA locking_mode={'EXCLUSIVE' if journal_mode == 'wal' else 'NORMAL'}"
    with contextlib.closing(sqlite3.connect(writer.path / "db", isolation_level=None)) as database:
        database.execute(set_locking_mode)
        assert database.execute(f"PRAGMA journal_mode={journal_mode}").fetchone() == (journal_mode,)
        database.executescript("PRAGMA synchronous=EXTRA; CREATE TABLE items(data)")
        for _ in range(100):
            database.execute("INSERT INTO items VALUES (randomblob(10000))")
        writer.kill()
    with mount_volume(shared_cluster.config, volume) as mount, \
            contextlib.closing(sqlite3.connect(mount.path / "db")) as database:
        database.execute(set_locking_mode)
        assert database.execute("SELECT count(*) FROM items").fetchone() == (100,)
        assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]


def test_sqlite_shared_memory_is_refused(writer: Mount) -> None:
    with contextlib.closing(sqlite3.connect(writer.path / "db")) as database, \
            pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
        database.executescript("PRAGMA journal_mode=wal; CREATE TABLE items(data)")
    wait_until(lambda: "locking_mode=EXCLUSIVE" in writer.log.read_text(), "the advice in the log")


def test_stress_ng_verifies_supported_operations(writer: Mount) -> None:
    operation_counts = {"hdd": 400, "dir": 500, "dentry": 500, "rename": 500, "fallocate": 4,
                        "seek": 500, "chmod": 10, "fcntl": 20, "flock": 500, "lockf": 500,
                        "utime": 200, "filename": 100, "readahead": 64, "copy-file": 20}
    flags: list[str | int] = []
    for stressor, count in operation_counts.items():
        flags += [f"--{stressor}", 1, f"--{stressor}-ops", count]
    result = run_program(
        "stress-ng", "--verify", "--temp-path", writer.path, "--timeout", "240s", *flags,
        "--hdd-bytes", "4M", "--hdd-opts", "wr-rnd,rd-rnd,fdatasync", "--fallocate-bytes", "4M",
        "--seek-size", "4M", "--readahead-bytes", "4M", "--copy-file-bytes", "128M",
        "--dir-dirs", 200, "--dentries", 200)
    output = result.stdout + result.stderr
    assert "successful run completed" in output and "skip" not in output, output


def test_mkfs_refuses_file_system(shared_cluster: Cluster, volume: str, writer: Mount) -> None:
    assert "holds a file system" in shared_cluster.get_error("mkfs", volume)
    write_durably(writer.path / "file", b"the writer is not fenced")
    assert writer.terminate() == 0
    shared_cluster.run("mkfs", volume, "--force")
    assert shared_cluster.get_report("fsck", volume)["file_count"] == 0


def test_commands_leave_other_data_alone(shared_cluster: Cluster, volume_name: str,
                                         directory: Path) -> None:
    with serve_nbd(shared_cluster.config, shared_cluster.create_volume(volume_name)) as server:
        handle = server.connect()
        handle.pwrite(b"data", 7 * GIB)
        assert "may hold data" in shared_cluster.get_error("mkfs", volume_name)
        assert "no file system" in shared_cluster.get_error("fsck", volume_name)
        assert "no file system" in shared_cluster.get_error("mount", volume_name, directory)
        handle.pwrite(b"!", 7 * GIB + 4)
        assert handle.pread(5, 7 * GIB) == b"data!"


def test_bad_mount_point_fences_no_writer(shared_cluster: Cluster, volume: str, writer: Mount,
                                          reader: Mount, directory: Path) -> None:
    assert "No such file" in shared_cluster.get_error("mount", volume, directory / "absent")
    (directory / "file").touch()
    assert "not empty" in shared_cluster.get_error("mount", volume, directory)
    assert "already" in shared_cluster.get_error("mount", volume, writer.path)
    reader.kill()
    assert "fusermount3 -uz" in shared_cluster.get_error("mount", volume, reader.path)
    write_durably(writer.path / "file", b"data")


def test_large_listing_advances_in_slices_beside_changes(writer, reader):
    names = [f"{index:04}" for index in range(1500)]
    for name in names:
        os.mknod(writer.path / name)
    assert sorted(os.listdir(reader.path)) == names
    with os.scandir(writer.path) as entries:
        listed_names = [next(entries).name]
        os.unlink(writer.path / names.pop(1400))  # A copy of the whole directory would list it.
        for entry in entries:
            listed_names.append(entry.name)
            if entry.name.endswith("0"):
                os.rename(entry.path, writer.path / f"renamed-{entry.name}")
    assert listed_names == names
