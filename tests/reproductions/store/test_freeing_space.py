"""A full cluster that must recover once data is discarded or nodes are added."""

import contextlib
import errno
import os
import shutil
import threading
import time

import nbd

from harness.command import run_program
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.conditions import wait_for_empty_logs
from testbed.disks import list_free_mib, restart_on_disk
from testbed.mounts import create_file_system, start_mount
from testbed.nbd_client import (
    connect_nbd, export_volume, retry_write, start_nbd_server, write_until_full)
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import start_thread
from testbed.timing import poll_until
from testbed.units import BLOCK_SIZE, KIB, MIB


def test_full_replica_never_applies_discard():
    """K88: the smallest of three disks fills, and its replica falls behind. All data is then
    discarded. Control: the disks have one size."""
    sizes_mib = {
        "chunkserver-1": 600, "chunkserver-2": 600, "chunkserver-3": 600 if IS_CONTROL else 300,
    }
    cluster = start_cluster("--controllers", "1")
    disks = [restart_on_disk(cluster, name, size_mib) for name, size_mib in sizes_mib.items()]
    cluster.create_volume()
    cluster.wait_until_healthy()
    handle = connect_nbd(export_volume(cluster))
    written_mib = write_until_full(handle, 600)
    assert written_mib < 600, "no write gave ENOSPC"
    free_before_mib = list_free_mib(disks)
    log_step(written_mib, free_before_mib, cluster.get_status_text())
    handle.trim((written_mib + 1) * MIB, 0)
    status = retry_write(handle, os.urandom(BLOCK_SIZE), 45)
    is_healthy = poll_until(cluster.is_healthy, 45 if status == "ok" else 0)
    log_step(cluster.get_status_text())
    summary = (
        f"expected a successful write and a healthy cluster after all {written_mib} MiB were"
        f" discarded; got {status} and healthy={is_healthy}; free MiB went from"
        f" {free_before_mib} to {list_free_mib(disks)}"
    )
    check_outcome(status == "ok" and is_healthy, summary)


def test_discard_frees_nothing_with_member_down():
    """K88: the disks fill, a backup stops, and all data is discarded. Control: the backup runs."""
    cluster = start_cluster("--controllers", "1")
    disks = {name: restart_on_disk(cluster, name, 400) for name in CHUNKSERVERS}
    cluster.create_volume()
    cluster.wait_until_healthy()
    uri, server = start_nbd_server(cluster)
    written_mib = write_until_full(connect_nbd(uri), 400)
    assert written_mib < 400, "no write gave ENOSPC"
    server.kill()
    handle = connect_nbd(export_volume(cluster))
    time.sleep(2)
    if not IS_CONTROL:
        stopped_name = cluster.get_backups()[0]
        cluster.stop_node(stopped_name)
        del disks[stopped_name]
        time.sleep(2)
    free_before_mib = list_free_mib(disks.values())
    handle.trim(512 * MIB, 0)
    status = retry_write(handle, os.urandom(BLOCK_SIZE), 45)
    log_step(cluster.get_status_text())
    check_outcome(
        status == "ok",
        f"expected a 4 KiB write to succeed within 45 s after all {written_mib} MiB were"
        f" discarded; got {status}, and the free MiB went from {free_before_mib} to"
        f" {list_free_mib(disks.values())}",
    )


def test_paced_discards_free_no_space():
    """K88: on full disks, a client discards 1 MiB every 50 ms, so the log is never idle. Control:
    it stops once the data is covered."""
    cluster = start_cluster("--controllers", "1")
    disks = [restart_on_disk(cluster, name, 300) for name in CHUNKSERVERS]
    cluster.create_volume()
    cluster.wait_until_healthy()
    uri, server = start_nbd_server(cluster)
    written_mib = write_until_full(connect_nbd(uri), 300)
    assert written_mib < 300, "no write gave ENOSPC"
    server.kill()
    uri = export_volume(cluster)
    is_covered = threading.Event()

    def discard_volume():
        handle = connect_nbd(uri)
        with contextlib.suppress(nbd.Error):
            for index in range(written_mib + 1 if IS_CONTROL else 2000):
                handle.trim(MIB, index * MIB)
                if index == written_mib:
                    is_covered.set()
                time.sleep(0.05)

    start_thread(discard_volume)
    assert is_covered.wait(60), "the discards did not finish"
    status = retry_write(connect_nbd(uri), bytes(BLOCK_SIZE), 40)
    summary = (
        f"expected a write to succeed within 40 s after all {written_mib} MiB were discarded; got"
        f" {status}, with {list_free_mib(disks)} MiB free"
    )
    check_outcome(status == "ok", summary)


def write_file(path, data):
    """Returns False after ENOSPC."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    try:
        os.write(descriptor, data)
        os.fsync(descriptor)
        return True
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
        return False
    finally:
        os.close(descriptor)


def test_deletion_frees_no_space_while_retrying():
    """K88: the file that fills the cluster is deleted, while a program retries a small file every
    10 ms. Control: once a second."""
    retry_interval_s = 1 if IS_CONTROL else 0.01
    log_size_mib = 256
    recovery_timeout_s = 30
    cluster = start_cluster("--controllers", "1", "--log-size", f"{log_size_mib}MiB")
    disks = [restart_on_disk(cluster, name, 2 * log_size_mib + 100) for name in CHUNKSERVERS]
    cluster.create_volume()
    cluster.wait_until_healthy()
    cluster.run("mkfs", "db")
    path, _ = start_mount(cluster, "mount")
    data = os.urandom(512 * KIB)
    assert any(
        not write_file(path / "large", data) for _ in range(2000)
    ), "no ENOSPC after 1000 MiB"
    has_written = threading.Event()

    def retry_small_write():
        while not write_file(path / "small", data[:4096]):
            os.unlink(path / "small")
            time.sleep(retry_interval_s)
        has_written.set()

    start_thread(retry_small_write)
    time.sleep(1)
    deleted_mib, free_bytes = (path / "large").stat().st_size // MIB, shutil.disk_usage(
        disks[0]
    ).free
    os.unlink(path / "large")
    start_time = time.monotonic()
    has_written.wait(recovery_timeout_s)
    summary = (
        f"expected a write to succeed after the deletion of {deleted_mib} MiB, got"
        f" {'success' if has_written.is_set() else 'ENOSPC'} after"
        f" {time.monotonic() - start_time:.1f} s, with"
        f" {round((shutil.disk_usage(disks[0]).free - free_bytes) / MIB)} MiB freed"
    )
    check_outcome(has_written.is_set(), summary)


def test_new_chunkservers_do_not_relieve_full_disks():
    """K89: the disk of a chunk's last member fills first, and an empty chunkserver then starts on
    each rack. Control: that of the first member."""
    spare_names = ("chunkserver-4", "chunkserver-5", "chunkserver-6")
    cluster = start_cluster("--controllers", "1", "--chunkservers", "6")
    for name in spare_names:
        cluster.stop_node(name)
    assert poll_until(lambda: all(cluster.get_node_states()[name]["state"] == "down"
                                  for name in spare_names))
    cluster.create_volume()
    assert poll_until(lambda: cluster.list_chunks()[0].get("healthy"))
    members = cluster.list_chunks()[0]["replicas"]
    small_name = members[0 if IS_CONTROL else 2]
    for name in members:
        restart_on_disk(cluster, name, 250 if name == small_name else 500)
    assert poll_until(lambda: cluster.list_chunks()[0]["healthy"])
    handle = connect_nbd(export_volume(cluster))
    assert write_until_full(handle, 500) < 500, "no write gave ENOSPC"
    cluster.try_start_nodes(spare_names)
    status = retry_write(handle, bytes(BLOCK_SIZE), 60)
    chunk = cluster.list_chunks()[0]
    log_step(cluster.get_status_text())
    summary = (
        f"expected replicas to move and a write to succeed within 60 s; got {status},"
        f" {len(set(chunk['replicas']) - set(members))} moved replicas and"
        f" {len(chunk['learners'])} learners"
    )
    check_outcome(status == "ok", summary)


def test_full_replica_copy_never_frees_space():
    """K89: a replica on a full disk falls behind, and 98% of the data is then discarded. Control:
    it is in sync at the discard."""
    cluster = start_cluster("--controllers", "1")
    disks = [
        restart_on_disk(cluster, name, size_mib)
        for name, size_mib in zip(CHUNKSERVERS, (700, 700, 300))
    ]
    cluster.create_volume()
    cluster.wait_until_healthy()
    handle = connect_nbd(export_volume(cluster))
    written_mib = 200 if IS_CONTROL else 400
    assert write_until_full(handle, written_mib) == written_mib
    handle.trim((written_mib - 8) * MIB, 8 * MIB)
    for index in range(200):
        handle.pwrite(os.urandom(MIB), index % 8 * MIB)
        time.sleep(0.02)
    is_healthy = poll_until(cluster.is_healthy, 45)
    log_step(cluster.get_status_text())
    summary = (
        f"expected three replicas in sync within 45 s for 8 MiB of data; got healthy={is_healthy}, "
        f"with {list_free_mib(disks)} MiB free"
    )
    check_outcome(is_healthy, summary)


def test_rolled_back_full_disk_is_never_rebuilt():
    """K89: a disk is rolled back to a state in which its obsolete replica leaves it low on space.
    Control: less data."""
    cluster = start_cluster("--controllers", "1")
    name, written_mib = CHUNKSERVERS[2], 60 if IS_CONTROL else 140
    data_directory = restart_on_disk(cluster, name, 250) / "data"
    cluster.create_volume()
    cluster.wait_until_healthy()
    handle = connect_nbd(export_volume(cluster))
    assert write_until_full(handle, written_mib) == written_mib
    wait_for_empty_logs(cluster)
    cluster.stop_node(name)
    run_program("cp", "-a", data_directory, cluster.root / "copy")
    cluster.try_start_node(name)
    cluster.wait_until_healthy()
    handle.trim((written_mib - 1) * MIB, MIB)
    wait_for_empty_logs(cluster)
    cluster.stop_node(name)
    shutil.rmtree(data_directory)
    run_program("cp", "-a", cluster.root / "copy", data_directory)
    cluster.allow_new_disk(name)
    cluster.try_start_node(name)
    is_healthy = poll_until(cluster.is_healthy, 60)
    summary = (
        f"expected a rebuild of 1 MiB within 60 s; got healthy={is_healthy}, with"
        f" {shutil.disk_usage(data_directory).free // MIB} of 250 MiB free"
    )
    check_outcome(is_healthy, summary)


def test_small_log_hangs_full_mount():
    """K175: with logs of 8 MiB, `dd` fills the cluster, and another file is then deleted. Control:
    logs of 128 MiB."""
    cluster = start_cluster("--controllers", "1", "--log-size", "128MiB" if IS_CONTROL else "8MiB")
    disks = [restart_on_disk(cluster, name, 400) for name in CHUNKSERVERS]
    create_file_system(cluster)
    path, _ = start_mount(cluster, "data")
    assert write_file(path / "old", os.urandom(100 * MIB))
    script = cluster.spawn_process(
        "sh", "-c",
        'cd "$0" && ! dd if=/dev/urandom of=new bs=1M count=600 && rm old && sync -f . &&'
        " until dd if=/dev/urandom of=probe bs=4k count=1 conv=fsync; do sleep 1; done",
        path,
    )
    poll_until(lambda: script.poll() is not None, 120)
    check_outcome(
        script.poll() == 0,
        "expected ENOSPC, a deletion and then a write within 120 s; got the exit code"
        f" {script.poll()}, with {list_free_mib(disks)} MiB free",
    )
