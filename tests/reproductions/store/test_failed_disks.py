"""Disks that fail, hang, or hold what this node must not change."""

import contextlib
import os
import re
import signal
import struct
import time
from pathlib import Path

import pytest

from harness.command import run_program
from harness.stored_cluster import extract_archive, get_archive
from testbed.client import Volume, make_page, try_open_writer, write_and_close, write_in_parallel
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.conditions import wait_for_empty_logs
from testbed.disks import FaultyDisk, mount_loop_device, move_to_disk, restart_on_disk
from testbed.fixtures import load_fixture
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import pause_processes, resume_processes
from testbed.store_files import (
    compute_crc32c, find_image, get_log_path, read_file_range, wait_for_checkpoint,
    write_file_range)
from testbed.timing import poll_until
from testbed.units import BLOCK_SIZE, MIB, PAGE_SIZE


def restart_beside_frozen_disk(cluster, signal_number, launcher=()):
    """End a chunkserver whose first disk is frozen, and check that its second disk starts again."""
    name, errors = CHUNKSERVERS[0], []
    cluster.stop_node(name)
    mount_point = move_to_disk(cluster, name, 300, "ext4")
    cluster.start_child_node(name, launcher)
    cluster.wait_for_second_boot(name)
    if not IS_CONTROL:
        run_program("fsfreeze", "-f", mount_point)
    time.sleep(3)
    cluster.child_nodes[name].send_signal(signal_number)
    poll_until(
        lambda: cluster.child_nodes[name].poll() is not None,
        25 if signal_number == signal.SIGTERM else 2,
    )
    cluster.start_child_node(name)

    def restart_and_check():
        if cluster.child_nodes[name].poll() is not None:
            errors.append(cluster.get_log_tail(name, 1))
            cluster.start_child_node(name)
        node = [
            node for key, node in sorted(cluster.get_node_states().items()) if key.startswith(name)
        ][1]
        return node["boot_count"] > 2 and node["state"] == "up"

    check_outcome(
        poll_until(restart_and_check, 40, 2),
        f"expected the healthy disk to start within 40 s; got {len(errors)} failed starts:"
        f" {errors[-1:]}",
    )


@pytest.mark.parametrize("variant", ["xfs", "ext4"])
def test_dead_file_system_stays_in_service(variant):
    """K49: the file system of an idle backup shuts down, so every open gives EIO. Control: the node
    is stopped."""
    cluster = start_cluster("--controllers", "1")
    disks = {name: restart_on_disk(cluster, name, 400, variant) for name in CHUNKSERVERS}
    cluster.create_volume()
    cluster.wait_until_healthy()
    Volume(is_writer=True).write_checked(0, os.urandom(MIB))
    wait_for_empty_logs(cluster)
    name = cluster.get_backups()[0]
    if IS_CONTROL:
        cluster.stop_node(name)
    else:
        run_program("xfs_io", "-x", "-c", "shutdown", disks[name])
        assert run_program("cat", disks[name] / "data/identity", check=False).returncode != 0
    is_reported = poll_until(lambda: not cluster.is_healthy(), 45)
    log_step(cluster.get_status_text(), cluster.get_log_tail(name))
    summary = (
        f"expected a degraded chunk within 45 s; got reported={is_reported}, exit code"
        f" {cluster.run('status', '--check', check=False).returncode} from `status --check`, and"
        f" {len(cluster.list_chunks()[0]['in_sync'])} replicas in sync"
    )
    check_outcome(is_reported, summary)


def test_hung_idle_disk_stays_in_service():
    """K49: the device of an idle backup hangs, and the cluster has a spare rack. Control: its reads
    fail."""
    cluster = start_cluster(
        "--controllers", "1", "--chunkservers", "4", "--racks", "4", "--rebuild-delay", "5s",
        "--rack-rebuild-delay", "5s",
    )
    cluster.create_volume()
    cluster.wait_until_healthy()
    name = cluster.get_backups()[0]
    disk = FaultyDisk(cluster, name)
    cluster.wait_until_healthy()
    assert name in cluster.get_backups()
    volume = Volume(is_writer=True)
    volume.write_checked(0, os.urandom(MIB))
    wait_for_empty_logs(cluster)
    if IS_CONTROL:
        disk.read_trigger.touch()
    else:
        disk.server.send_signal(signal.SIGSTOP)
    is_rebuilt = poll_until(lambda: name not in cluster.list_chunks()[0]["replicas"], 60)
    log_step(cluster.get_status_text())
    summary = (
        f"expected a rebuild within 60 s; got rebuilt={is_rebuilt},"
        f" healthy={cluster.is_healthy()} and the disk state"
        f" {cluster.get_node_states()[name]['disk_state']}"
    )
    disk.server.send_signal(signal.SIGCONT)
    check_outcome(is_rebuilt, summary)


def list_blocked_threads(pid):
    """Return the name and the kernel function of each thread in an uninterruptible wait."""
    threads = set()
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            if "State:\tD" in (task / "status").read_text():
                threads.add(((task / "comm").read_text().strip(), (task / "wchan").read_text()))
    return threads


def check_write_during_hung_commit(cluster, name, disk, volume, data):
    pid = cluster.get_pid(name)
    pause_processes([disk.server.pid])
    cluster.spawn_process("sync", get_log_path(cluster, name))
    time.sleep(0.3)
    volume.write_checked(0, data)
    blocked = list_blocked_threads(pid)
    for _ in range(10):
        time.sleep(0.1)
        blocked &= list_blocked_threads(pid)
    resume_processes([disk.server.pid])
    check_outcome(
        all(thread_name.startswith("iou-wrk") for thread_name, _ in blocked),
        f"expected only io_uring's workers to block; got {blocked}",
    )


def test_held_journal_blocks_event_loop():
    """K28: the primary's device hangs during a commit of the ext4 journal that has the log's inode,
    and a write follows. Control: the device hangs after that commit."""
    cluster = start_cluster("--controllers", "1")
    disks = {name: FaultyDisk(cluster, name) for name in CHUNKSERVERS}
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, primary = Volume(is_writer=True), cluster.get_primary()
    data = os.urandom(BLOCK_SIZE)
    volume.write_checked(0, data)
    wait_for_checkpoint(cluster, 0, data)
    wait_for_empty_logs(cluster)
    log_path = get_log_path(cluster, primary)
    log_path.touch()
    if IS_CONTROL:
        run_program("sync", log_path)
    check_write_during_hung_commit(cluster, primary, disks[primary], volume, data)


@pytest.mark.parametrize("file_system, mount_option", [("ext4", "rw"), ("ext4", "lazytime"),
                                                       ("xfs", "rw")])
def test_held_journal_blocks_direct_submission(file_system, mount_option):
    """K28: the same, while the log is in use, so that the shard may submit the write by itself.
    Control: the device hangs after that commit."""
    cluster = start_cluster("--controllers", "1")
    name = CHUNKSERVERS[0]
    disk = FaultyDisk(cluster, name, 400, file_system, mount_option)
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, data = Volume(is_writer=True), os.urandom(BLOCK_SIZE)
    volume.write_checked(0, data)
    wait_for_checkpoint(cluster, 0, data)
    volume.write_checked(0, data)
    time.sleep(0.05)  # The idle log writes its marker, and the next checkpoint has not started.
    get_log_path(cluster, name).touch()
    if IS_CONTROL:
        run_program("sync", get_log_path(cluster, name))
    check_write_during_hung_commit(cluster, name, disk, volume, data)


def test_foreign_directory_is_modified():
    """K51: a chunkserver starts on the directory of a node of the same name, from another cluster
    of release 0.1.0. Control: it does not start there."""
    cluster = start_cluster("--controllers", "1")
    name, contents = CHUNKSERVERS[0], cluster.root / "other"
    contents.mkdir()
    extract_archive(get_archive(1), contents)

    def describe_files():
        """Images are too large to read."""
        return {
            path.name: path.stat().st_mtime_ns if path.suffix == ".image" else path.read_bytes()
            for path in (contents / name).iterdir()
        }

    old_files = describe_files()
    if not IS_CONTROL:
        cluster.stop_node(name)
        cluster.set_node_option(name, "data_directory", str(contents / name))
        assert not cluster.try_start_node(name), "the foreign directory was accepted"
        log_step(cluster.get_log_tail(name))
    new_files = describe_files()
    changed_names = [key for key, value in old_files.items() if new_files.get(key) != value]
    check_outcome(not changed_names, f"expected no changed file; got {changed_names}")


def test_unknown_image_version_is_overwritten():
    """K51: the table sectors of an image get an unknown version, with valid checksums. Control: the
    log's superblock does."""
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, name = Volume(is_writer=True), CHUNKSERVERS[0]
    wait_for_checkpoint(cluster, 0, write_in_parallel(volume, [0], MIB))
    wait_for_empty_logs(cluster)
    cluster.stop_node(name)
    image = find_image(cluster, name)
    # The offset of each checksum, which the version follows, and the length that it covers.
    path, offsets, length = (
        (image.parent / "shard-0.log", (8, 4104), 496)
        if IS_CONTROL
        else (image, range(0, BLOCK_SIZE, 512), 508)
    )
    for offset in offsets:
        body = struct.pack("<I", 9) + read_file_range(path, offset + 8, length - 4)
        write_file_range(path, offset, struct.pack("<I", compute_crc32c(body)) + body)
    contents = read_file_range(path, 0, BLOCK_SIZE)
    has_started = cluster.try_start_node(name)
    time.sleep(2)
    volume.write_checked(0, os.urandom(BLOCK_SIZE))
    time.sleep(2)
    is_unchanged = read_file_range(path, 0, BLOCK_SIZE) == contents
    summary = (
        f"expected a refusal and an unchanged file; got has_started={has_started} and"
        f" unchanged={is_unchanged}"
    )
    check_outcome(is_unchanged, summary)


@pytest.mark.parametrize("variant", ["this-kernel", "earlier-kernel"])
def test_hung_disk_locks_healthy_disk(variant):
    """K30: a thread that is blocked in the kernel outlives SIGKILL, with the lock and the port of
    every disk. In one variant the kernel reports a version before 6.10. Control: no disk is
    frozen."""
    kernel_version = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))
    if variant == "this-kernel" and kernel_version < (6, 10):
        pytest.skip("needs Linux 6.10")
    cluster = start_cluster("--controllers", "1", "--disks", "2")
    launcher = ["setarch", "--uname-2.6"] if variant == "earlier-kernel" else []
    restart_beside_frozen_disk(cluster, signal.SIGKILL, launcher)


def test_hung_disk_keeps_metrics_port():
    """K30: a thread that is blocked in the kernel outlives SIGTERM, with the metrics port. Control:
    no disk is frozen."""
    cluster = start_cluster("--controllers", "1", "--disks", "2")
    restart_beside_frozen_disk(cluster, signal.SIGTERM)


def damage_inode(mount_point, inode_number):
    medium = mount_point.with_suffix(".img")
    assert poll_until(lambda: run_program("umount", mount_point, check=False).returncode == 0)
    location = re.search(
        r"block (\d+), offset (0x\w+)",
        run_program("debugfs", "-R", f"imap <{inode_number}>", medium).stdout,
    )
    offset = int(location[1]) * BLOCK_SIZE + int(location[2], 16) + 8  # The access time.
    write_file_range(medium, offset, bytes([read_file_range(medium, offset, 1)[0] ^ 1]))
    mount_loop_device(medium, mount_point)


def test_unremovable_image_prevents_start():
    """K101: an image's inode is damaged, so its unlink fails. The replica is rebuilt, and the node
    restarts. Control: the image is truncated."""
    cluster = start_cluster("--controllers", "1")
    name = CHUNKSERVERS[0]
    mount_point = restart_on_disk(cluster, name, 400, "ext4")
    cluster.create_volume()
    cluster.wait_until_healthy()
    wait_for_checkpoint(cluster, 0, write_in_parallel(Volume(is_writer=True), [0], MIB))
    wait_for_empty_logs(cluster)
    cluster.stop_node(name)
    image = find_image(cluster, name)
    if IS_CONTROL:
        os.truncate(image, 0)
    else:
        damage_inode(mount_point, image.stat().st_ino)
    cluster.try_start_node(name)

    def is_rebuilt():
        return any(
            file.endswith(".image") and file != image.name for file in os.listdir(image.parent)
        )

    assert poll_until(is_rebuilt), f"the replica was not rebuilt: {cluster.get_log_tail(name)}"
    cluster.wait_until_healthy()
    cluster.stop_node(name)
    for _ in range(3):
        if cluster.try_start_node(name):
            break
    check_outcome(
        poll_until(cluster.is_healthy, 15),
        f"expected the node to start; got, 3 times: {cluster.get_log_tail(name, 1)}",
    )


def test_crash_during_wipe_prevents_start():
    """K32: a data directory is emptied while its node creates an image, and the node crashes before
    it has removed that file. The test produces the resulting directory. Control: no file
    remains."""
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume()
    cluster.wait_until_healthy()
    write_and_close({0: "committed"})
    name = CHUNKSERVERS[0]
    assert poll_until(lambda: any(cluster.get_data_directory(name).glob("*.image")))
    cluster.kill_node(name)
    image = find_image(cluster, name)
    cluster.replace_disk(name)
    if not IS_CONTROL:
        image.touch()
    has_started = cluster.try_start_node(name)
    check_outcome(
        has_started,
        "expected the node to start as a new disk; its log ends with:"
        f" {cluster.get_log_tail(name, 1)}",
    )
    cluster.wait_until_healthy()


def test_log_merge_loses_interrupted_replicas():
    """K50: all chunkservers of release 0.1.0 were killed during a resize, and start as this
    release. Control: they had started once more as 0.1.0. make_interrupted_resize.py wrote both
    archives."""
    cluster = load_fixture("completed-resize" if IS_CONTROL else "interrupted-resize",
                           "--log-size", "4MiB")
    for name in ("controller-1", *CHUNKSERVERS):
        cluster.start_node(name)
    is_healthy = poll_until(cluster.is_healthy, 30, 0.5)
    writer, status = try_open_writer()
    check_outcome(
        is_healthy and writer,
        f"expected a healthy cluster and a writable volume; got healthy={is_healthy},"
        f" {cluster.count_log_lines('is missing from the disk')} missing replicas, and"
        f" '{status[:100]}' from the open",
    )
    assert writer.read_range(0, PAGE_SIZE) == ("ok", make_page("before-resize"))
