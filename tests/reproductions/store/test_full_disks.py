"""Service while disks are full."""

import os
import re
import resource
import shutil
import threading
import time

import pytest

from harness.command import run_program
from testbed.client import Queue, Volume, fill_range
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.conditions import wait_for_empty_logs
from testbed.disks import fill_disk, list_free_mib, restart_on_disk
from testbed.loads import finish_verified_load, start_verified_load
from testbed.nbd_client import connect_nbd, export_volume, make_buffer, wait_for_command
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import start_thread
from testbed.timing import measure_call, poll_until
from testbed.units import BLOCK_SIZE, GIB, KIB, MIB, STALL_BOUND_S


def fill_cluster(cluster):
    """Create the volume `db` on small disks, and fill those through another volume."""
    for name in CHUNKSERVERS:
        restart_on_disk(cluster, name, 300)
    cluster.wait_until_healthy()
    cluster.create_volume()
    filler, offset = Volume(cluster.create_volume("filler"), is_writer=True), 0
    while (status := filler.write_range(offset, b"f" * MIB)) == "ok":
        offset += MIB
    assert status.startswith("no space"), status
    filler.close_volume()


def describe_disks(cluster):
    return [
        f"{node['disk_state']}, {100 * node['available_bytes'] // node['total_bytes']}% free"
        for node in cluster.get_node_states().values()
        if node["state"] == "up"
    ]


def test_rebuild_exceeds_free_space():
    """K90: one of four nodes whose disks are 80% full is lost, under a load that only overwrites.
    Control: `rebuild_delay` does not elapse."""
    disk_mib = 380
    observation_s = 45
    cluster = start_cluster(
        "--log-size", "16MiB", "--chunkservers", "4", "--racks", "4", "--rebuild-delay",
        "10m" if IS_CONTROL else "3s",
    )
    disks = [restart_on_disk(cluster, f"chunkserver-{index}", disk_mib) for index in range(1, 5)]
    time.sleep(3)
    load = start_verified_load(cluster, 8, region_size=48 * MIB, interval_s=0.01, sizes=(16384,))
    time.sleep(5)
    disks_before = describe_disks(cluster)
    cluster.kill_node("chunkserver-4")
    time.sleep(observation_s)
    stall_s = load.collect_stall_s()
    image_count = sum(len(list(disk.glob("data/*.image"))) for disk in disks[:3])
    replica_count = sum(
        node["replica_count"]
        for node in cluster.get_node_states().values()
        if node["state"] == "up"
    )
    result = (
        f"expected overwrites to continue on disks that were {disks_before[0]}, got a stall of"
        f" {stall_s} s, {len(load.errors)} errors, disks {describe_disks(cluster)} and"
        f" {image_count - replica_count} abandoned images"
    )
    check_outcome(stall_s <= STALL_BOUND_S and not load.errors, f"{result}: {load.errors[:1]}")
    cluster.try_start_node("chunkserver-4")
    finish_verified_load(cluster, load)


def test_full_member_blocks_epoch_start():
    """K27: a member's disk and log are full. The other two are killed, and one restarts. Control:
    that member has a large disk."""
    cluster = start_cluster("--controllers", "1")
    restart_on_disk(cluster, CHUNKSERVERS[2], 600 if IS_CONTROL else 200)
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, expected = Volume(is_writer=True), os.urandom(MIB)
    for index in range(175):
        volume.write_checked(index * MIB, expected)
        time.sleep(0.01)
    time.sleep(2)
    for name in CHUNKSERVERS[:2]:
        cluster.kill_node(name)
    cluster.try_start_node(CHUNKSERVERS[1])
    read_status, data = volume.read_range(0, MIB)
    discard_status = volume.discard_range(0, GIB)
    log_step(cluster.get_status_text())
    summary = (
        f"expected a read and a discard within 20 s each; got '{read_status[:7]}' and"
        f" '{discard_status[:7]}'"
    )
    check_outcome(read_status == discard_status == "ok" and data == expected, summary)


@pytest.mark.parametrize("variant", ["btrfs", "xfs"])
def test_full_copy_on_write_disk_fails(variant):
    """K94: another file fills btrfs, or XFS with a reflinked copy of the data, where an overwrite
    needs space. Control: ext4."""
    file_system = "ext4" if IS_CONTROL else variant
    cluster = start_cluster("--controllers", "1")
    disks = [restart_on_disk(cluster, name, 400, file_system) for name in CHUNKSERVERS]
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, expected = Volume(is_writer=True, timeout_s=8), os.urandom(MIB)
    volume.write_checked(0, expected)
    wait_for_empty_logs(cluster)
    if file_system == "xfs":
        for disk in disks:
            run_program("cp", "-a", disk / "data", disk / "copy")
    stopping = threading.Event()

    def write_continuously():
        while not stopping.wait(0.002):
            volume.write_range(MIB, expected[:16 * KIB])

    start_thread(write_continuously)
    for disk in disks * 3:
        fill_disk(disk / "filler")
    time.sleep(5)
    stopping.set()
    reader = Volume(timeout_s=20)
    full_status, _ = reader.read_range(0, MIB)
    for disk in disks:
        (disk / "filler").unlink()
    is_healthy = poll_until(cluster.is_healthy, 30)
    log_step(cluster.get_status_text())
    failed_count = sum("the disk has failed" in cluster.read_log(name) for name in CHUNKSERVERS)
    summary = (
        f"expected reads on full {file_system} disks, and health once space is free; got"
        f" '{full_status[:50]}', healthy={is_healthy} and {failed_count} disks out of service"
    )
    check_outcome(full_status == "ok" and is_healthy and failed_count == 0, summary)


def test_file_size_limit_fails_disk():
    """K94: RLIMIT_FSIZE is 1 GiB for 6 s, during which a new chunk gets its first write. Control:
    no write."""
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, pids = Volume(is_writer=True), [cluster.get_pid(name) for name in CHUNKSERVERS]
    for pid in pids:
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (GIB, resource.RLIM_INFINITY))
    if not IS_CONTROL:
        volume.write_checked(0, os.urandom(BLOCK_SIZE))
    time.sleep(6)
    for pid in pids:
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    is_healthy = poll_until(cluster.is_healthy, 30)
    problem = re.search(r"node \S+ has a failed disk[^|]*", cluster.get_status_text())
    check_outcome(
        is_healthy,
        f"expected every node in use within 30 s of the correction; got: {problem and problem[0]}",
    )


def test_nbd_writes_hang_on_full_cluster():
    """K95: on full disks, a client goes on writing after 8,192 failures. Control: after 6,144."""
    cluster = start_cluster()
    fill_cluster(cluster)
    handle, block, offset = connect_nbd(export_volume(cluster)), make_buffer(4 * KIB), 0
    for _ in range(3 if IS_CONTROL else 4):
        cookies = [handle.aio_pwrite(block, offset := offset + 4 * KIB) for _ in range(2048)]
        results = {wait_for_command(handle, cookie, 30) for cookie in cookies}
        assert results == {"ENOSPC"}, results
    result, duration_s = measure_call(wait_for_command, handle, handle.aio_pwrite(block, 0), 40)
    summary = (
        f"expected ENOSPC after 5 s for write {offset // (4 * KIB) + 1}; got {result} after"
        f" {duration_s:.0f} s"
    )
    check_outcome(result == "ENOSPC", summary)


def test_failed_writes_consume_volume_limit():
    """K95: on full disks, a volume with a limit of 16 MiB/s has 64 writes of 1 MiB in progress.
    Control: no limit."""
    cluster = start_cluster()
    fill_cluster(cluster)
    if not IS_CONTROL:
        cluster.run("volume", "limit", "db", "--bandwidth", "16MiB")
    volume, queue = Volume(is_writer=True, timeout_s=-1), Queue()
    for index in range(64):
        assert volume.submit_write(queue, index * MIB, b"w" * MIB) == "ok"
    completions, duration_s = measure_call(queue.collect_completions, 1, 110)
    read_s = max(measure_call(volume.read_range, GIB, 4 * KIB)[1] for _ in range(2))
    summary = (
        f"expected no space after 5 s; the first result was {completions[:1]} after"
        f" {duration_s:.0f} s, and a 4 KiB read then took {read_s:.2f} s"
    )
    check_outcome(duration_s < 15, summary)


def test_replaced_disk_of_same_size_is_never_rebuilt():
    """K90: three disks have 85 MiB free, above the threshold of low space (64 MiB). One is
    replaced by an empty disk of the same size. Control: 105 MiB are free."""
    cluster = start_cluster("--controllers", "1", "--network-threads", "0", "--log-size", "64MiB")
    disks = [restart_on_disk(cluster, name, 400) for name in CHUNKSERVERS]
    cluster.create_volume()
    cluster.wait_until_healthy()
    fill_range(Volume(is_writer=True), (230 if IS_CONTROL else 250) * MIB, MIB)
    wait_for_empty_logs(cluster)
    cluster.wait_until_healthy()
    cluster.stop_node(CHUNKSERVERS[2])
    for path in (disks[2] / "data").iterdir():
        path.unlink()
    cluster.allow_new_disk(CHUNKSERVERS[2])
    cluster.start_node(CHUNKSERVERS[2])
    is_healthy = poll_until(cluster.is_healthy, 30, 1)
    check_outcome(
        is_healthy,
        f"expected a rebuild within 30 s; got {list_free_mib(disks)} MiB free and"
        f" {cluster.get_status_text()}",
    )


def test_full_chunk_hides_fence_from_nbd():
    """K95: a client repeats a write that gave ENOSPC, after another writer has opened the volume.
    Control: it writes to another offset."""
    cluster = start_cluster()
    disks = [restart_on_disk(cluster, name, 330) for name in CHUNKSERVERS]
    cluster.create_volume()
    cluster.wait_until_healthy()
    handle = connect_nbd(export_volume(cluster))

    def write_block(offset):
        return wait_for_command(handle, handle.aio_pwrite(make_buffer(b"x" * 4096), offset), 20)

    for disk in disks:
        run_program("fallocate", "--length", shutil.disk_usage(disk).free - 20 * MIB,
                    disk / "filler")
    assert poll_until(lambda: write_block(0) == "ENOSPC", 30), "the cluster did not fill"
    Volume(is_writer=True)
    results = []
    for _ in range(10):
        time.sleep(2)
        results.append(write_block(MIB if IS_CONTROL else 0))
    check_outcome(set(results) == {"EPERM"}, f"expected EPERM after the fence, got {results}")
