"""Mounted file systems on Cleat and on Ceph RBD."""

import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from .ceph_cluster import CephCluster
from .cleat_cluster import CleatCluster
from .model import BenchmarkError, RunSettings
from .processes import Command, install_packages, run_command, start_command, wait_until

CHUNK_COUNT = 12
UNMOUNT_TIMEOUT_S = 120


@contextmanager
def run_fuse_program(command: Command, mount_point: Path) -> Iterator[int]:
    """Yields the ID of its process."""
    mount_point.mkdir(exist_ok=True)
    with start_command(command) as process:
        wait_until(lambda: process.poll() is not None or os.path.ismount(mount_point),
                   f"{mount_point} is mounted")
        if process.poll() is not None:
            raise BenchmarkError(f"{command[0]} exited: {process.communicate()[1]}")
        try:
            yield process.pid
        finally:
            run_command("fusermount3", "-uz", mount_point)
            process.terminate()  # Another mount namespace may hold a copy of the mount.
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
def mount_image(image: Path, mount_point: Path) -> Iterator[Path]:
    mount_point.mkdir(exist_ok=True)
    run_command("mount", "-o", "loop,noatime", image, mount_point)
    try:
        yield mount_point
    finally:
        run_command("umount", mount_point)


@contextmanager
def mount_ceph(directory: Path, image_mib: int, populate: Callable[[Path], None]) -> Iterator[Path]:
    """Starts a cluster, and mounts ext4 on a loop device over rbd-fuse. Needs root.

    `populate` fills a local image, which is then imported: rbd-fuse writes at only 20 MB/s."""
    install_packages("rbd-fuse", "e2fsprogs")
    local_image, images, path = directory / "image", directory / "images", directory / "mount"
    run_command("mkfs.ext4", "-q", "-N", 4096, "-m", 0, "-E",
                "lazy_itable_init=0,lazy_journal_init=0", local_image, f"{image_mib}M")
    with mount_image(local_image, path):
        populate(path)
    with CephCluster(directory / "cluster", RunSettings(0, 0, image_mib)).start_cluster():
        run_command("rbd", "import", "--no-progress", "--image-feature=layering", "--sparse-size=0",
                    "--rbd-concurrent-management-ops=32", local_image, "rbd/files")
        command: Command = ["rbd-fuse", "-f", "-c", directory / "cluster/ceph.conf", "-p", "rbd",
                            "-o", "big_writes,direct_io", images]
        with run_fuse_program(command, images):
            os.listdir(images)  # rbd-fuse finds its images here.
            with mount_image(images / "files", path):
                yield path
