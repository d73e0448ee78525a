"""Holes, preallocation and attributes on `cleat mount`."""

import contextlib
import os
import shutil
import threading
import time

import pytest

from harness.command import run_program
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.disks import restart_on_disk
from testbed.mounts import create_file_system, start_mount, write_and_sync, write_fragments
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import pause_processes, resume_processes, start_python, start_thread
from testbed.timing import poll_until
from testbed.units import GIB, KIB, MIB

PACED_WRITE_SOURCE = """
import os, sys, time
descriptor = os.open(sys.argv[1], os.O_WRONLY)
print("started")
for index in range(60):
    os.pwrite(descriptor, os.urandom(4096), index * 4096)
    time.sleep(0.03)
input()
"""


def test_full_cluster_punch_spins_mount():
    """K75: a hole is punched over 20,000 extents while writes near the end of their 5 s wait for
    space. Control: 1,000 extents."""
    extent_count, extent_spacing = 20_000, 128 * KIB
    cluster = start_cluster()
    disks = [restart_on_disk(cluster, name, 330) for name in CHUNKSERVERS]
    create_file_system(cluster)
    path, mount = start_mount(cluster, "data")
    write_and_sync(path / "table", os.urandom(MIB))
    write_fragments([path / "first", path / "second"], extent_count)
    for disk in disks:
        run_program(
            "fallocate", "--length", shutil.disk_usage(disk).free - 50 * MIB, disk / "filler"
        )
    assert poll_until(lambda: "full" in cluster.get_status_text()), "the cluster did not fill"
    time.sleep(1)
    writer = start_python(PACED_WRITE_SOURCE, path / "table")
    writer.stdout.readline()
    time.sleep(4.7)
    length = (1000 if IS_CONTROL else extent_count) * extent_spacing
    punch = cluster.spawn_process("fallocate", "--punch-hole", "--length", length, path / "first")
    poll_until(lambda: punch.poll() is not None, 30)
    for disk in disks:
        (disk / "filler").unlink()
    listing = cluster.spawn_process("ls", path)
    has_answered = poll_until(lambda: listing.poll() == 0 and punch.poll() == 0, 40)
    check_outcome(
        has_answered,
        "expected fallocate and ls to exit with 0; 40 s after space was freed, their statuses"
        f" are {punch.poll()} and {listing.poll()}, and the mount logs:"
        f" {mount.get_last_log_line()}",
    )


COMMIT_SOURCE = """
import os, select, sys, time
descriptor, longest_s = os.open(sys.argv[1], os.O_WRONLY | os.O_DSYNC), 0
print("started")
while not select.select([sys.stdin], [], [], 0.01)[0]:
    start = time.monotonic()
    os.pwrite(descriptor, os.urandom(8192), 0)
    longest_s = max(longest_s, time.monotonic() - start)
print(longest_s)
"""


def test_fallocate_stalls_mount():
    """K75: one fallocate takes 48,000 fragments of free space, while another file gets commits.
    Control: the free space is contiguous."""
    fragment_count = 48_000
    max_stall_s = 3
    cluster = start_cluster()
    create_file_system(cluster)
    path, _ = start_mount(cluster, "data")
    write_and_sync(path / "log", b"x" * 8192)
    write_fragments([path / "deleted", path / "kept"], fragment_count, not IS_CONTROL)
    (path / "deleted").unlink()
    run_program("sync", "-f", path)
    time.sleep(2)
    committer = start_python(COMMIT_SOURCE, path / "log")
    committer.stdout.readline()
    run_program("fallocate", "--length", fragment_count * 64 * KIB, path / "tablespace")
    stall_s = float(committer.communicate("\n", timeout=60)[0])
    summary = (
        f"expected commits to another file to take under {max_stall_s} s, the longest took"
        f" {stall_s:.2f} s"
    )
    check_outcome(stall_s < max_stall_s, summary)


def test_punched_hole_frees_no_space():
    """K79: scattered 4 KiB writes to a sparse file, and then a hole over the whole file. Control: a
    truncation."""
    cluster = start_cluster()
    create_file_system(cluster)
    path, _ = start_mount(cluster, "data")
    descriptor = os.open(path / "sparse", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, 100 * GIB)
    with contextlib.suppress(OSError):
        for write_count in range(5000):
            os.pwrite(descriptor, b"x" * 4096, GIB + write_count * 16 * MIB)
    if IS_CONTROL:
        os.ftruncate(descriptor, 0)
    else:
        run_program("fallocate", "--punch-hole", "--length", "100GiB", path / "sparse")
    os.fsync(descriptor)
    result = run_program(
        "dd", "if=/dev/urandom", f"of={path / 'small'}", "bs=1", "count=1", "conv=fsync",
        "status=none", check=False,
    )
    free_bytes = shutil.disk_usage(path).free
    summary = (
        f"expected over 9 GiB free after releasing {write_count} writes of 4 KiB, got"
        f" {free_bytes} bytes; a one-byte write: {result.stderr.rpartition(':')[2] or 'ok'}"
    )
    check_outcome(free_bytes > 9 * GIB and result.returncode == 0, summary)


def test_rename_keeps_replaced_ctime():
    """K79: rename replaces one of a file's two names. Control: unlink removes it."""
    cluster = start_cluster()
    create_file_system(cluster)
    path, _ = start_mount(cluster, "data")
    for name in ("source", "target"):
        (path / name).touch()
    os.link(path / "target", path / "link")
    old_time_ns = os.stat(path / "link").st_ctime_ns
    if IS_CONTROL:
        os.unlink(path / "target")
    else:
        os.rename(path / "source", path / "target")
    time.sleep(0.5)
    change_ns = os.stat(path / "link").st_ctime_ns - old_time_ns
    summary = f"expected a later change time, got a difference of {change_ns} ns"
    check_outcome(change_ns > 0, summary)


@pytest.mark.parametrize("variant", ["large-log", "small-log"])
def test_deep_aio_queue_hangs_full_mount(variant):
    """K105: fio writes with direct AIO and a deep queue until the cluster is full, and the file is
    then deleted. Control: a depth of 8."""
    has_small_log = variant == "small-log"
    queue_depth = 8 if IS_CONTROL else 128 if has_small_log else 256
    disk_mib = 400 if has_small_log else 1300
    cluster = start_cluster("--log-size", "64MiB" if has_small_log else "512MiB")
    for name in CHUNKSERVERS:
        restart_on_disk(cluster, name, disk_mib)
    create_file_system(cluster)
    path, mount = start_mount(cluster, "data")
    run_program("fallocate", "-l", "4G", path / "table")
    fio = cluster.spawn_process(
        "fio", "--name=restore", "--thread", f"--filename={path / 'table'}", "--size=4G",
        "--rw=write", "--bs=1M", "--direct=1", "--ioengine=libaio", f"--iodepth={queue_depth}",
        "--fallocate=none",
    )
    has_fio_ended = poll_until(lambda: fio.poll() is not None, 40)
    script = (
        f"rm {path}/table && until dd if=/dev/urandom of={path}/probe bs=4k count=1 conv=fsync; do"
        " sleep 2; done"
    )
    recovery = cluster.spawn_process("sh", "-c", script)
    has_recovered = poll_until(lambda: recovery.poll() == 0, 45)
    summary = (
        "expected ENOSPC within 40 s, then rm and a synced write within 45 s;"
        f" iodepth={queue_depth}, fio ended: {has_fio_ended}, recovered: {has_recovered}"
    )
    check_outcome(has_fio_ended and has_recovered, summary)


def test_remounts_exhaust_reserve():
    """K191: on a full cluster, a job repeatedly mounts, copies until ENOSPC and unmounts. Control:
    it keeps one mount."""
    cluster = start_cluster("--log-size", "128MiB")
    for name in CHUNKSERVERS:
        restart_on_disk(cluster, name, 400)
    create_file_system(cluster)
    path, mount = start_mount(cluster, "data")
    copied_sizes = []
    for index in range(3):
        result = run_program("dd", "if=/dev/urandom", f"of={path}/{index}", "bs=1M", check=False)
        assert "No space left" in result.stderr, result.stderr
        copied_sizes.append((path / str(index)).stat().st_size)
        run_program("sync", "-f", path)
        if not IS_CONTROL:
            run_program("umount", path)
            assert mount.wait(40) == 0
            path, mount = start_mount(cluster, "data")
    summary = f"expected no copy after the first to use the reserve, got {copied_sizes} bytes"
    check_outcome(not any(copied_sizes[1:]), summary)


def get_stored_mib(cluster):
    return int(
        run_program(
            "du", "-sm", cluster.directory / "chunkserver-1/data", check=False
        ).stdout.split()[0]
    )


def test_killed_mount_leaks_cluster_space():
    """K122: a mount is killed while the journal entry of a truncation is unacknowledged. Control: 1
    s later."""
    file_mib = 200
    cluster = start_cluster()
    create_file_system(cluster)
    path, mount = start_mount(cluster, "old")
    initial_mib = get_stored_mib(cluster)
    write_and_sync(path / "table", os.urandom(file_mib * MIB))
    assert poll_until(
        lambda: get_stored_mib(cluster) - initial_mib > file_mib // 2
    ), "no checkpoint"
    pids = [cluster.get_pid(name) for name in CHUNKSERVERS]
    time.sleep(1)
    os.stat(path / "table")  # Renews the lease, so that the truncation needs no chunkserver.
    pause_processes(pids)
    threading.Timer(0.3, resume_processes, [pids]).start()

    def truncate_table():
        with contextlib.suppress(ConnectionAbortedError):
            os.truncate(path / "table", 0)

    start_thread(truncate_table)
    time.sleep(1.3 if IS_CONTROL else 0.05)
    mount.kill()
    time.sleep(1)
    path, mount = start_mount(cluster, "new")
    os.unlink(path / "table")
    run_program("umount", path)
    assert mount.wait(40) == 0
    poll_until(lambda: get_stored_mib(cluster) - initial_mib < file_mib // 4, 60, 1)
    leaked_mib = get_stored_mib(cluster) - initial_mib
    summary = (
        f"expected a replica to shrink to its initial size within 60 s, got {leaked_mib} MiB more; "
        f"fsck has allocated_bytes={cluster.query_json('fsck', 'db')['allocated_bytes']}"
    )
    check_outcome(leaked_mib < file_mib // 4, summary)


def test_deletion_on_stalled_chunk_blocks_healthy_chunks():
    """K153: 70 files of an unavailable chunk are deleted, and a file of a healthy chunk then gets
    fallocate and fsync. Control: none is deleted."""
    stall_s = 20
    chunk_count = 6
    cluster = start_cluster("--chunkservers", "6")
    create_file_system(cluster, f"{10 * chunk_count}GiB")
    chunks = cluster.list_chunks()
    differences = [sorted(set(chunk["replicas"]) - set(chunks[0]["replicas"])) for chunk in chunks]
    stalled_index = next(index for index, names in enumerate(differences) if len(names) >= 2)
    path, _ = start_mount(cluster, "writer")
    paths_by_chunk = [[] for _ in chunks]
    for index in range(70 * chunk_count):
        (path / str(index)).write_bytes(b"x" * 4096)
        # As SpaceAllocator::ChoosePreferredOffset.
        paths_by_chunk[(path / str(index)).stat().st_ino % chunk_count].append(path / str(index))
    run_program("sync", "-f", path)
    pids = [cluster.get_pid(name) for name in differences[stalled_index][:2]]
    pause_processes(pids)
    threading.Timer(stall_s, resume_processes, [pids]).start()
    for file_path in () if IS_CONTROL else paths_by_chunk[stalled_index]:
        file_path.unlink()
    time.sleep(1)
    start = time.monotonic()
    descriptor = os.open(paths_by_chunk[0][0], os.O_WRONLY)
    os.posix_fallocate(descriptor, 0, MIB)
    os.fsync(descriptor)
    elapsed_s = time.monotonic() - start
    resume_processes(pids)
    summary = (
        "expected fallocate and fsync on the healthy chunk 0 to take under 3 s, got"
        f" {elapsed_s:.2f} s"
    )
    check_outcome(elapsed_s < 3, summary)


APPEND_SOURCE = """
import os, select, sys, time
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_DSYNC | os.O_CREAT | os.O_APPEND)
latencies = []
print("started")
while not select.select([sys.stdin], [], [], 0)[0]:
    start = time.monotonic()
    os.write(descriptor, os.urandom(4096))
    latencies.append(time.monotonic() - start)
print(max(latencies), len(latencies) / sum(latencies))
"""


def measure_commits(path, action):
    """Returns the longest latency and the rate of commits during action()."""
    committer = start_python(APPEND_SOURCE, path / "log")
    committer.stdout.readline()
    action()
    return map(float, committer.communicate("\n", timeout=60)[0].split())


@pytest.mark.parametrize("variant", ["fallocate", "trim"])
def test_fragmented_space_delays_commits(variant):
    """K154: with 12,000 free gaps and a limit of 1,000 IOPS, a log is appended to during a
    fallocate, or with `trim` after a remount. Control: the free space is contiguous."""
    fragment_count = 12_000
    cluster = start_cluster()
    create_file_system(cluster)
    path, mount = start_mount(cluster, "first")
    write_fragments([path / "deleted", path / "kept"], fragment_count, not IS_CONTROL)
    (path / "deleted").unlink()
    run_program("sync", "-f", path)
    time.sleep(3)
    cluster.run("volume", "limit", "db", "--iops", "1000")
    _, initial_rate = measure_commits(path, lambda: time.sleep(2))
    if variant == "trim":
        _, initial_rate = measure_commits(path, lambda: time.sleep(5))
        run_program("umount", path)
        assert mount.wait(40) == 0
        path, mount = start_mount(cluster, "second")
        _, rate = measure_commits(path, lambda: time.sleep(10))
        summary = (
            f"expected about {initial_rate:.0f} commits/s in the 10 s after a clean remount, got"
            f" {rate:.0f}"
        )
        check_outcome(rate > 0.7 * initial_rate, summary)
        log_step(summary)
        return
    stall_s, _ = measure_commits(
        path,
        lambda: run_program(
            "fallocate", "--length", fragment_count * 64 * KIB, path / "tablespace"
        ),
    )
    summary = f"expected appending commits to take under 3 s, the longest took {stall_s:.2f} s"
    check_outcome(stall_s < 3, summary)
