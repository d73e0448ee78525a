"""Runs `cleat mount`, and leaves it in whatever state the test produces."""

import contextlib
import errno
import os
import subprocess
from pathlib import Path
from typing import Callable, Sequence

import pytest

from harness.command import CLEAT, Argument
from harness.files import open_descriptor
from harness.mount import WITHOUT_PASSTHROUGH
from testbed.cluster import Cluster
from testbed.processes import LoggedProcess
from testbed.timing import poll_until
from testbed.units import KIB

OWN_PID_NAMESPACE = ["unshare", "--pid", "--kill-child"]
WITHOUT_PTRACE = ["setpriv", "--bounding-set=-sys_ptrace", "--inh-caps=-sys_ptrace"]


def create_file_system(cluster: Cluster, size: str = "10GiB") -> None:
    cluster.create_volume(size=size)
    cluster.wait_until_healthy()
    cluster.run("mkfs", "db")


def start_mount(cluster: Cluster, directory_name: str, *flags: Argument,
                launcher: Sequence[Argument] = ()) -> tuple[Path, LoggedProcess]:
    """Mount the volume `db`, and return the mount point and the process."""
    path = cluster.root / directory_name
    path.mkdir(parents=True, exist_ok=True)
    mount = cluster.spawn_process(*launcher, CLEAT, "mount", "db", path, *flags)
    mount.wait_until_ready(lambda: " ready\n" in mount.read_log())
    return path, mount


def require_passthrough(mount: LoggedProcess) -> None:
    """Skip the test if the kernel has refused the backing file of the read-only `mount`. EPERM for
    root means that the mount's reply to FUSE_INIT has not enabled passthrough."""
    log = mount.read_log()
    assert f"FUSE_DEV_IOC_BACKING_OPEN: {os.strerror(errno.EPERM)}" not in log, log
    if "FUSE_DEV_IOC_BACKING_OPEN" in log:
        pytest.skip("needs FUSE passthrough")


def start_reader(cluster: Cluster, has_passthrough: bool = True, launcher: Sequence[Argument] = ()
                 ) -> tuple[Path, LoggedProcess]:
    """Mount read-only. Skip the test if it needs FUSE passthrough, and the kernel refuses that."""
    if not has_passthrough:
        launcher = [*launcher, *map(str, WITHOUT_PASSTHROUGH)]
    path, mount = start_mount(cluster, "reader", "--read-only", launcher=launcher)
    require_passthrough(mount)
    return path, mount


def prepare_promotion(path: Path) -> Callable[[], None]:
    """Return a function that promotes the mount, and starts no process. A new one would close its
    inherited descriptors, which up to Linux 6.12 waits for any write to their files."""
    def promote_mount() -> None:
        process.communicate(b"\n")
        assert process.returncode == 0

    process = subprocess.Popen(["sh", "-c", 'read _ && exec "$@"', "sh", CLEAT, "promote", path],
                               stdin=subprocess.PIPE)
    return promote_mount


def write_fragments(paths: Sequence[Path], fragment_count: int,
                    is_interleaved: bool = True) -> None:
    """Give each file `fragment_count` extents of 64 KiB, with holes of that size between them."""
    with contextlib.ExitStack() as stack:
        descriptors = [stack.enter_context(open_descriptor(path)) for path in paths]
        writes = [(descriptor, index) for index in range(fragment_count)
                  for descriptor in descriptors]
        for descriptor, index in writes if is_interleaved else sorted(writes):
            os.pwrite(descriptor, b"x", index * 128 * KIB)


def wait_until_blocked_on_mount(pid: int) -> None:
    """Wait until a thread of the process waits for a FUSE reply."""
    assert poll_until(lambda: any(path.read_text() == "request_wait_answer"
                                  for path in Path(f"/proc/{pid}/task").glob("*/wchan")))


def write_and_sync(path: Path, data: bytes, offset: int = 0) -> None:
    with open_descriptor(path, os.O_WRONLY | os.O_CREAT) as descriptor:
        os.pwrite(descriptor, data, offset)
        os.fsync(descriptor)
