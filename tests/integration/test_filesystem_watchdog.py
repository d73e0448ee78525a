"""The kernel's pages of a writer's mount whose process is paused, killed or stopped."""

import contextlib
import errno
import os
import select
import shutil
import signal
import subprocess
import sys
from pathlib import Path
from typing import Iterator

import pytest

from harness.cluster import Cluster
from harness.command import COMMAND_TIMEOUT_S, get_error, pause_processes, run_program, wait_until
from harness.files import open_descriptor, write_durably
from harness.mount import CAN_MOUNT, Mount, mount_volume
from harness.page_transfers import PAGE_BYTES, read_through_pipe, send_page

pytestmark = pytest.mark.skipif(not CAN_MOUNT, reason="needs access to /dev/fuse")

MIB = 1 << 20
FILE_BYTES = 8 * MIB
# Prints the byte of a mapping at each offset that it receives.
MAPPER_SCRIPT = """
import mmap, sys
with open(sys.argv[1], "rb") as file:
    mapping = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)
for line in sys.stdin:
    print(chr(mapping[int(line)]), flush=True)
"""
# As MAPPER_SCRIPT, after it has changed the start of a shared mapping.
CHANGER_SCRIPT = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
mapping[:3] = b"new"
for line in sys.stdin:
    print(chr(mapping[int(line)]), flush=True)
"""
# Prints the byte that sendfile returns at each offset that it receives, or the name of errno.
SENDER_SCRIPT = """
import errno, os, sys
descriptor = os.open(sys.argv[1], os.O_RDONLY)
read_end, write_end = os.pipe()
for line in sys.stdin:
    try:
        print(os.read(read_end, os.sendfile(write_end, descriptor, int(line), 1)).decode())
    except OSError as error:
        print(errno.errorcode[error.errno])
    sys.stdout.flush()
"""


class PageReader:
    """A process that reads a file through the kernel's page cache.

    The test cannot hold the file open itself: each child that it starts would close the inherited
    descriptor, which waits for a paused mount."""

    def __init__(self, process: subprocess.Popen[str]) -> None:
        assert process.stdin is not None and process.stdout is not None
        self.process, self._input, self._output = process, process.stdin, process.stdout

    def start_read(self, offset: int) -> None:
        print(offset, file=self._input, flush=True)

    def finish_read(self) -> str:
        """Return an empty string if the process has ended."""
        return self._output.readline().strip()

    def wait_for_result(self, timeout_s: float) -> None:
        select.select([self._output], [], [], timeout_s)

    def read(self, offset: int) -> str:
        self.start_read(offset)
        return self.finish_read()

    def assert_read_gets_sigbus(self) -> None:
        assert self.finish_read() == ""
        assert self.process.wait(COMMAND_TIMEOUT_S) == -signal.SIGBUS


@contextlib.contextmanager
def start_reader(script: str, path: Path) -> Iterator[PageReader]:
    with subprocess.Popen([sys.executable, "-c", script, path], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, text=True) as process:
        reader = PageReader(process)
        assert reader.read(FILE_BYTES // 2) == "o"
        yield reader


def get_watchdog_pid(mount: Mount) -> int:
    pid = mount.process.pid
    (child,) = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    return int(child)


def has_exited(pid: int) -> bool:
    try:
        return "State:\tZ" in Path(f"/proc/{pid}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return True


@pytest.mark.sanitizers
@pytest.mark.parametrize("name", ["file", "file-shm"])
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_ended_mount_leaves_no_pages(shared_cluster: Cluster, volume: str, writer: Mount, name: str,
                                     signal_number: int) -> None:
    write_durably(writer.path / name, b"o" * FILE_BYTES)
    watchdog_pid = get_watchdog_pid(writer)
    descriptor = os.open(writer.path / name, os.O_RDONLY)
    with start_reader(MAPPER_SCRIPT, writer.path / name) as mapper:
        assert mapper.read(0) == "o"
        os.kill(watchdog_pid, signal.SIGTERM)  # As systemd does to every process of a unit.
        writer.process.send_signal(signal_number)
        assert writer.process.wait(COMMAND_TIMEOUT_S) in (0, -signal.SIGKILL)
        with mount_volume(shared_cluster.config, volume):
            assert read_through_pipe(send_page, descriptor) in (errno.ENOTCONN, errno.EIO)
            assert read_through_pipe(
                lambda source, target: os.sendfile(target, source, FILE_BYTES, 1),
                descriptor) in (errno.ENOTCONN, errno.EIO)
            mapper.start_read(0)
            mapper.assert_read_gets_sigbus()
    with contextlib.suppress(OSError):
        os.close(descriptor)
    wait_until(lambda: has_exited(watchdog_pid), "the watchdog to exit")


@pytest.mark.sanitizers
@pytest.mark.parametrize("name", ["file", "file-shm"])
@pytest.mark.parametrize("next_signal", [signal.SIGCONT, signal.SIGKILL])
def test_paused_mount_leaves_no_pages_after_a_locked_one(
        shared_cluster: Cluster, volume: str, writer: Mount, name: str, next_signal: int) -> None:
    write_durably(writer.path / name, b"o" * FILE_BYTES)
    with open_descriptor(writer.path / name) as descriptor:  # Writes to an -shm file are cached.
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
    watchdog_pid = get_watchdog_pid(writer)
    last_offset = FILE_BYTES - PAGE_BYTES
    with start_reader(MAPPER_SCRIPT, writer.path / name) as blocked, \
            start_reader(MAPPER_SCRIPT, writer.path / name) as mapper, \
            start_reader(SENDER_SCRIPT, writer.path / name) as sender:
        assert mapper.read(last_offset) == sender.read(last_offset) == "o"
        try:
            pause_processes(writer.process.pid)
            blocked.start_read(0)  # The kernel locks that page until the mount answers.
            with mount_volume(shared_cluster.config, volume):
                sender.start_read(last_offset)
                mapper.start_read(last_offset)
                sender.wait_for_result(timeout_s=0.1)
        finally:
            writer.process.send_signal(next_signal)
        assert sender.finish_read() in ("EIO", "ENOTCONN", "ECONNABORTED")
        mapper.assert_read_gets_sigbus()
        blocked.assert_read_gets_sigbus()
    assert writer.terminate() == (1 if next_signal == signal.SIGCONT else -signal.SIGKILL)
    wait_until(lambda: has_exited(watchdog_pid), "the watchdog to exit")


def test_mappings_and_programs_continue_after_a_pause(writer: Mount) -> None:
    write_durably(writer.path / "file", b"o" * FILE_BYTES)
    shutil.copy("/bin/cat", writer.path)
    with start_reader(MAPPER_SCRIPT, writer.path / "file") as mapper, \
            subprocess.Popen(writer.path / "cat", stdin=subprocess.PIPE,
                             stdout=subprocess.PIPE) as program:
        pause_processes(writer.process.pid)
        try:
            mapper.start_read(0)
            with pytest.raises(subprocess.TimeoutExpired):  # Twice the lease.
                program.wait(0.5)
        finally:
            writer.process.send_signal(signal.SIGCONT)
        assert mapper.finish_read() == mapper.read(FILE_BYTES // 2) == "o"
        assert program.communicate(b"text", COMMAND_TIMEOUT_S)[0] == b"text"


def test_mount_stops_without_its_watchdog(writer: Mount) -> None:
    write_durably(writer.path / "file", b"o" * FILE_BYTES)
    with start_reader(MAPPER_SCRIPT, writer.path / "file") as mapper:
        os.kill(get_watchdog_pid(writer), signal.SIGKILL)
        assert writer.process.wait(COMMAND_TIMEOUT_S) == 1
        assert "watchdog process has ended" in writer.log.read_text()
        mapper.start_read(FILE_BYTES // 2)
        mapper.assert_read_gets_sigbus()


@pytest.mark.sanitizers
def test_termination_writes_changed_pages(shared_cluster: Cluster, volume: str,
                                          writer: Mount) -> None:
    write_durably(writer.path / "file-shm", b"o" * FILE_BYTES)
    with start_reader(CHANGER_SCRIPT, writer.path / "file-shm"):
        assert writer.terminate() == 0
    with mount_volume(shared_cluster.config, volume) as mount:
        assert (mount.path / "file-shm").read_bytes()[:3] == b"new"


def test_forced_unmount_of_busy_mount_is_a_failure(writer: Mount) -> None:
    if os.geteuid() != 0:
        pytest.skip("umount -f needs root")
    write_durably(writer.path / "file", b"o" * FILE_BYTES)
    with start_reader(MAPPER_SCRIPT, writer.path / "file"):
        assert "busy" in run_program("umount", "-f", writer.path, check=False).stderr
        assert writer.process.wait(COMMAND_TIMEOUT_S) == 1
    assert "aborted while in use" in writer.log.read_text()


def test_watchdog_command_needs_a_mount() -> None:
    assert "only `cleat mount` runs this command" in get_error("mount-watchdog")
