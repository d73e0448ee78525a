"""File systems of a chosen size or with injected faults, and copies of data directories."""

import contextlib
import os
import shutil
import threading
import time
from pathlib import Path
from typing import Iterable, Iterator

from harness.command import run_program
from testbed.cluster import Cluster
from testbed.units import BLOCK_SIZE, GIB, KIB, MIB

FORMAT_COMMANDS = {"ext4": ["mkfs.ext4", "-q", "-b", "4096", "-m", "0"],
                   "xfs": ["mkfs.xfs", "-q", "-s", "size=4096"],
                   "btrfs": ["mkfs.btrfs", "-q"]}


def format_medium(path: Path, size_mib: int, file_system: str) -> Path:
    run_program("truncate", "-s", f"{size_mib}M", path)
    run_program(*FORMAT_COMMANDS[file_system], path)
    return path


def mount_loop_device(medium: Path, mount_point: Path, *losetup_flags: str) -> None:
    device = run_program("losetup", "--find", "--show", "--sector-size", BLOCK_SIZE,
                         *losetup_flags, medium).stdout.strip()
    try:
        run_program("mount", device, mount_point)
    finally:
        run_program("losetup", "--detach", device)  # Takes effect at the unmount.


def move_data_directory(cluster: Cluster, name: str, mount_point: Path, *cp_flags: str) -> None:
    data_directory = cluster.get_data_directory(name)
    run_program("cp", "-a", *cp_flags, data_directory, mount_point / "data")
    run_program("sync", "-f", mount_point)
    shutil.rmtree(data_directory)
    data_directory.symlink_to(mount_point / "data")


def move_to_disk(cluster: Cluster, name: str, size_mib: int, file_system: str = "tmpfs") -> Path:
    """Move the data of the stopped node `name` to a new file system. Return its mount point."""
    mount_point = cluster.root / f"disk-{name}"
    mount_point.mkdir()
    if file_system == "tmpfs":
        run_program("mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", mount_point)
        move_data_directory(cluster, name, mount_point)
    else:
        mount_loop_device(format_medium(mount_point.with_suffix(".img"), size_mib, file_system),
                          mount_point)
        move_data_directory(cluster, name, mount_point, "--sparse=never")
    return mount_point


def restart_on_disk(cluster: Cluster, name: str, size_mib: int, file_system: str = "tmpfs") -> Path:
    cluster.stop_node(name)
    mount_point = move_to_disk(cluster, name, size_mib, file_system)
    cluster.start_node(name)
    return mount_point


def list_free_mib(mount_points: Iterable[Path]) -> list[int]:
    return [shutil.disk_usage(path).free // MIB for path in mount_points]


def fill_disk(path: Path) -> None:
    """Extend the file `path` until its file system has no free block, or to 1 GiB."""
    with open(path, "ab") as file:
        size = os.fstat(file.fileno()).st_size
        for step in (16 * MIB, MIB, 64 * KIB, BLOCK_SIZE):
            with contextlib.suppress(OSError):
                while size < GIB:
                    os.posix_fallocate(file.fileno(), size, step)
                    size += step


class FaultyDisk:
    """Restarts node `name` on a device whose reads can fail, and which hangs if `server` is paused.

    No fault changes a stored byte."""

    def __init__(self, cluster: Cluster, name: str, size_mib: int = 400, file_system: str = "ext4",
                 mount_option: str = "rw") -> None:
        mount_point = cluster.root / f"disk-{name}"
        medium, device_file, socket_path, self.read_trigger = (
            mount_point.with_suffix(suffix) for suffix in (".img", ".device", ".sock", ".fail"))
        mount_point.mkdir()
        device_file.touch()
        pid_file = mount_point.with_suffix(".pid")  # nbdkit writes it once it listens.
        self.server = cluster.spawn_process(
            "nbdkit", "--foreground", "--unix", socket_path, "--pidfile", pid_file,
            "--filter=error", "file", format_medium(medium, size_mib, file_system), "error=EIO",
            "error-pread-rate=100%", f"error-pread-file={self.read_trigger}")
        self.server.wait_until_ready(pid_file.exists)
        cluster.spawn_process("nbdfuse", device_file, "--unix", socket_path).wait_until_ready(
            lambda: device_file.stat().st_size)
        mount_loop_device(device_file, mount_point, "--direct-io=on")
        run_program("mount", "-o", f"remount,{mount_option}", mount_point)
        cluster.stop_node(name)
        move_data_directory(cluster, name, mount_point, "--sparse=never")
        cluster.start_node(name)

    @contextlib.contextmanager
    def fail_reads(self) -> Iterator[None]:
        self.read_trigger.touch()
        try:
            yield
        finally:
            self.read_trigger.unlink()


def save_disk(cluster: Cluster, name: str) -> Path:
    """Restart the chunkserver `name`, and return a copy of its stopped data directory."""
    cluster.stop_node(name)
    copy_path = cluster.root / f"copy-of-{name}"
    run_program("cp", "-a", "--sparse=always", cluster.get_data_directory(name), copy_path)
    cluster.try_start_node(name)
    return copy_path


def allow_disk_once_refused(cluster: Cluster, name: str) -> None:
    while f"`cleat node replace-disk {name}` if this" not in cluster.get_status_text():
        time.sleep(0.2)
    cluster.allow_new_disk(name)


def roll_back_disk(cluster: Cluster, name: str, copy_path: Path, is_in_place: bool = False) -> None:
    """With `is_in_place`, the files keep their inodes, as under a block-level snapshot.
    The operator admits the directory if the status asks for that."""
    threading.Thread(target=allow_disk_once_refused, args=(cluster, name), daemon=True).start()
    if is_in_place:
        data_directory = cluster.get_data_directory(name)
        for path in data_directory.iterdir():
            if not (copy_path / path.name).exists():
                path.unlink()
        run_program("cp", "-a", "--sparse=always", f"{copy_path}/.", data_directory)
        return
    shutil.rmtree(cluster.get_data_directory(name))
    copy_path.rename(cluster.get_data_directory(name))
