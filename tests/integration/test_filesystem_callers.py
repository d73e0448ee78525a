"""Calls whose answer depends on what the mount finds out about the calling thread."""

import errno
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.command import COMMAND_TIMEOUT_S, pause_processes, run_program, wait_until
from harness.files import open_descriptor, write_durably
from harness.mount import CAN_MOUNT, Mount, mount_volume

pytestmark = pytest.mark.skipif(not CAN_MOUNT, reason="needs access to /dev/fuse")

PAGE_BYTES = 16384
CALLER_SCRIPT = """
import ctypes, os, signal, sys
signal.signal(signal.SIGUSR1, lambda *_: None)
libc, page, path = ctypes.CDLL(None), ctypes.create_string_buffer(b"x" * 8191), sys.argv[1]
descriptor = os.open(path, int(sys.argv[2]))
print(flush=True)
input()
while eval(sys.argv[3]) >= 0:  # Python would repeat a call after EINTR.
    pass
"""


@pytest.mark.sanitizers
def test_vectored_write_changes_only_its_range(writer: Mount) -> None:
    """The buffers are equal, so each part of a call looks like its first."""
    with open_descriptor(writer.path / "file") as descriptor:
        for offset in (0, PAGE_BYTES // 2, PAGE_BYTES):
            for buffer_count in (300, 512, 1024):
                for call_offset, flags in ((offset, 0), (-1, 0), (PAGE_BYTES, os.RWF_APPEND)):
                    os.ftruncate(descriptor, 0)
                    os.ftruncate(descriptor, os.lseek(descriptor, offset, os.SEEK_SET))
                    buffers = [os.urandom(32)] * buffer_count
                    data = b"".join(buffers)
                    try:
                        length = os.pwritev(descriptor, buffers, call_offset, flags)
                    except OSError as error:
                        assert error.errno == errno.EINVAL
                        length = 0
                    # Only a part that may start a split page is refused.
                    assert length == len(data) or (len(data) == PAGE_BYTES
                                                   and (offset + length) % PAGE_BYTES == 0)
                    assert (writer.path / "file").read_bytes() == bytes(offset) + data[:length]


@pytest.mark.sanitizers
def test_only_a_fatal_signal_ends_a_waiting_call(cluster: Cluster) -> None:
    cluster.run("mkfs", cluster.create_volume("data"))
    pids = [node.pid for node in cluster.list_nodes("chunkserver")]
    read, write = "libc.pread(descriptor, page, 8192, 0)", "libc.pwrite(descriptor, page, 8192, 0)"
    with mount_volume(cluster.config, "data") as writer, \
            mount_volume(cluster.config, "data", "--read-only") as reader:
        if "every change waits" in writer.log.read_text():
            pytest.skip("needs write-behind")
        calls = [(reader, os.O_RDONLY, read), (writer, os.O_RDONLY, read),
                 (reader, os.O_RDONLY, "os.stat(path).st_size"),
                 (writer, os.O_RDONLY, "os.stat(path).st_size"),
                 (writer, os.O_WRONLY, write), (writer, os.O_WRONLY | os.O_DSYNC, write),
                 (writer, os.O_WRONLY, f"min({write}, libc.fsync(descriptor))"),
                 (writer, os.O_RDWR, "os.copy_file_range(descriptor, descriptor, 1, 0, 1)")]
        callers = []
        try:
            for index, (mount, flags, call) in enumerate(calls):
                write_durably(writer.path / str(index), bytes(PAGE_BYTES))
                caller = subprocess.Popen(
                    [sys.executable, "-c", CALLER_SCRIPT, mount.path / str(index), str(flags),
                     call], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
                callers.append(caller)
                assert caller.stdout is not None and caller.stdout.readline()
            pause_processes(*pids)
            for caller, (_, flags, _) in zip(callers, calls):
                assert caller.stdin is not None and caller.stdin.write(b"\n")
                for signal_number in (signal.SIGUSR1, signal.SIGKILL):
                    with pytest.raises(subprocess.TimeoutExpired):
                        caller.wait(0.25)
                    caller.send_signal(signal_number)
                if flags == os.O_WRONLY:  # Its exit closes the file, which waits for its writes.
                    wait_until(lambda: not Path(f"/proc/{caller.pid}/cmdline").read_bytes(),
                               "the caller to leave its call and start to exit")
                else:
                    caller.wait(COMMAND_TIMEOUT_S)
        finally:
            for caller in callers:
                caller.kill()
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        for index, caller in enumerate(callers):
            caller.communicate(timeout=COMMAND_TIMEOUT_S)
            assert caller.returncode == -signal.SIGKILL
            write_durably(writer.path / str(index), b"n" * PAGE_BYTES)
            assert (reader.path / str(index)).read_bytes() == b"n" * PAGE_BYTES


def dump_core(directory: Path) -> int:
    """Abort a process whose working directory is `directory`, and return the core file's size."""
    run_program("sh", "-c", 'cd "$0"; ulimit -c unlimited; kill -ABRT $$', directory, check=False)
    return next(directory.glob("core*")).stat().st_size


def test_core_dump_is_complete(cluster: Cluster, directory: Path) -> None:
    if Path("/proc/sys/kernel/core_pattern").read_text() != "core\n":
        pytest.skip("needs the default kernel.core_pattern")
    cluster.run("mkfs", cluster.create_volume("data", "10GiB"))
    with mount_volume(cluster.config, "data") as mount:
        assert [dump_core(mount.path) for _ in range(3)] == [dump_core(directory)] * 3
