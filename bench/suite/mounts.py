"""Mounted file systems on Cleat and on Ceph RBD."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .ceph_cluster import CephCluster
from .cleat_cluster import CleatCluster
from .model import BenchmarkError, RunSettings
from .processes import Command, install_packages, run_command, start_command, wait_until

CHUNK_COUNT = 12
UNMOUNT_TIMEOUT_S = 120


@contextmanager
def run_fuse_program(command: Command, mount_point: Path) -> Iterator[None]:
    mount_point.mkdir()
    with start_command(command) as process:
        wait_until(lambda: process.poll() is not None or os.path.ismount(mount_point),
                   f"{mount_point} is mounted")
        if process.poll() is not None:
            raise BenchmarkError(f"{command[0]} exited: {process.communicate()[1]}")
        try:
            yield
        finally:
            run_command("fusermount3", "-uz", mount_point)
            process.communicate(timeout=UNMOUNT_TIMEOUT_S)


@contextmanager
def mount_cleat(program: Path, directory: Path) -> Iterator[tuple[Path, CleatCluster]]:
    """Starts a cluster with default settings, and mounts a new volume."""
    cluster = CleatCluster(program, directory / "cluster")
    with cluster.start_cluster([]):
        [name] = cluster.create_volumes(1, CHUNK_COUNT)
        run_command(*cluster.client_command, "mkfs", name)
        path = directory / "mount"
        with run_fuse_program([*cluster.client_command, "mount", name, path], path):
            yield path, cluster
        run_command(*cluster.client_command, "fsck", name)


@contextmanager
def mount_ceph(directory: Path, image_mib: int) -> Iterator[Path]:
    """Starts a cluster, and mounts ext4 on a loop device over rbd-fuse. Needs root."""
    install_packages("rbd-fuse", "e2fsprogs")
    images, path = directory / "images", directory / "mount"
    cluster = CephCluster(directory / "cluster", RunSettings(0, 0, image_mib))
    command: Command = ["rbd-fuse", "-f", "-c", directory / "cluster/ceph.conf", "-p", "rbd",
                        "-o", "big_writes,direct_io", images]
    with cluster.start_cluster(), run_fuse_program(command, images):
        os.listdir(images)  # rbd-fuse finds its images here.
        run_command("mkfs.ext4", "-q", "-N", 4096, "-E",
                    "lazy_itable_init=0,lazy_journal_init=0,nodiscard", images / "bench")
        path.mkdir()
        run_command("mount", "-o", "loop,noatime", images / "bench", path)
        try:
            yield path
        finally:
            run_command("umount", path)
