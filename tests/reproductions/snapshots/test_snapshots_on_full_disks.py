"""Snapshots on disks without any free space."""

import contextlib
import itertools
import threading
import time

import pytest

from harness.tmpfs import shrink_to_used_size
from testbed.client import Volume, fill_range, make_page
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.conditions import wait_for_empty_logs
from testbed.disks import list_free_mib, restart_on_disk
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import start_thread
from testbed.timing import poll_until
from testbed.units import BLOCK_SIZE, MIB, PAGE_SIZE

DATA_MIB, DISK_MIB = 80, 300
RECOVERY_TIMEOUT_S = 40


def start_cluster_on_small_disks(file_system):
    cluster = start_cluster("--controllers", "1", "--network-threads", "0", "--log-size", "16MiB")
    mount_points = [restart_on_disk(cluster, name, DISK_MIB, file_system) for name in CHUNKSERVERS]
    cluster.wait_for_second_boot("chunkserver")
    cluster.create_volume()
    cluster.wait_until_healthy()
    return cluster, mount_points


def fill_disk(mount_point):
    with (mount_point / "filler").open("ab", buffering=0) as file:
        for length in (MIB, BLOCK_SIZE):
            with contextlib.suppress(OSError):
                while True:
                    file.write(bytes(length))


def shrink_disks(mount_points):
    """Fill each tmpfs at once, since a disk that is low on space begins its checkpoints."""
    for mount_point in mount_points:
        shrink_to_used_size(mount_point)


@pytest.mark.parametrize("file_system", ["tmpfs", "ext4"])
def test_stuck_merge_blocks_later_deletions(file_system):
    """K706: snapshot `formatted` has one page. 80 MiB are then written, kept in snapshot `loaded`,
    and overwritten. Another file fills each disk. Both snapshots are deleted, the oldest first.
    Control: `formatted` is never created."""
    cluster, mount_points = start_cluster_on_small_disks(file_system)
    names = ["loaded"] if IS_CONTROL else ["formatted", "loaded"]
    writer = Volume(is_writer=True, timeout_s=5)
    writer.write_checked(0, make_page("superblock"))
    if not IS_CONTROL:
        cluster.run("snapshot", "create", "db", "formatted")
    fill_range(writer, DATA_MIB * MIB, MIB)
    cluster.run("snapshot", "create", "db", "loaded")
    fill_range(writer, DATA_MIB * MIB, MIB)
    wait_for_empty_logs(cluster)
    for mount_point in mount_points:
        fill_disk(mount_point)
    for name in names:
        cluster.run("snapshot", "delete", "db", name)

    has_free_space = poll_until(lambda: min(list_free_mib(mount_points)) >= DATA_MIB - 5,
                                RECOVERY_TIMEOUT_S)
    time.sleep(2)  # The nodes report their space.
    status = writer.write_range(0, make_page("later"))
    check_outcome(has_free_space and status == "ok",
                  f"expected {DATA_MIB} MiB free on each disk within {RECOVERY_TIMEOUT_S} s of the "
                  f"deletions, and a write; got {list_free_mib(mount_points)} MiB, and "
                  f"'{status[:70]}'")


def test_snapshot_unreadable_on_full_disks():
    """K706: a writer overwrites one page every 10 ms, so the logs are never idle. A snapshot is
    taken, and the disks then fill up. Control: the snapshot is taken before those writes, so that
    each replica has checkpointed it."""
    cluster, mount_points = start_cluster_on_small_disks("tmpfs")
    writer = Volume(is_writer=True, timeout_s=5)
    fill_range(writer, 8 * MIB, MIB)
    writer.write_checked(0, make_page("kept"))
    if IS_CONTROL:
        cluster.run("snapshot", "create", "db", "nightly")
    wait_for_empty_logs(cluster)
    stopping = threading.Event()

    def write_commits():
        while not stopping.wait(0.01):
            writer.write_range(MIB, make_page("commit"))

    start_thread(write_commits)
    time.sleep(0.1)
    if not IS_CONTROL:
        cluster.run("snapshot", "create", "db", "nightly")
    reader = Volume("db@nightly", timeout_s=30)
    shrink_disks(mount_points)
    time.sleep(2)
    stopping.set()
    volume_status = Volume().read_range(0, BLOCK_SIZE)[0]
    status, data = reader.read_range(0, BLOCK_SIZE)
    check_outcome(status == "ok" and data == make_page("kept")[:BLOCK_SIZE],
                  f"expected a read of the snapshot, as of the volume ('{volume_status}'); "
                  f"got '{status[:300]}'")


def test_discard_waits_behind_deleted_cut():
    """K706: a writer appends one page every 10 ms, so the logs are never idle. A snapshot is taken
    and deleted again. The disks then fill up, and 80 MiB are discarded. Control: no snapshot is
    taken."""
    cluster, mount_points = start_cluster_on_small_disks("tmpfs")
    writer = Volume(is_writer=True, timeout_s=5)
    fill_range(writer, DATA_MIB * MIB, MIB)
    wait_for_empty_logs(cluster)
    stopping = threading.Event()

    def append_pages():
        for offset in itertools.count(DATA_MIB * MIB, PAGE_SIZE):
            if stopping.wait(0.01) or writer.write_range(offset, make_page("commit")) != "ok":
                return

    appender = start_thread(append_pages)
    time.sleep(0.1)
    if not IS_CONTROL:
        cluster.run("snapshot", "create", "db", "nightly")
        cluster.run("snapshot", "delete", "db", "nightly")
    shrink_disks(mount_points)
    stopping.set()
    appender.join()
    discard_status = writer.discard_range(0, DATA_MIB * MIB)
    has_free_space = poll_until(lambda: min(list_free_mib(mount_points)) >= DATA_MIB - 10,
                                RECOVERY_TIMEOUT_S)
    time.sleep(2)  # The nodes report their space.
    status = writer.write_range(0, make_page("later"))
    check_outcome(has_free_space and status == "ok",
                  f"expected about {DATA_MIB} MiB free on each disk within {RECOVERY_TIMEOUT_S} s "
                  f"of the discard ('{discard_status}'), and a write; got "
                  f"{list_free_mib(mount_points)} MiB, and '{status[:70]}'")
