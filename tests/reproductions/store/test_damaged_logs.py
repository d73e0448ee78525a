"""Logs that are damaged, rolled back, deleted or not mounted."""

import os
import shutil
import signal
import time

import pytest

from harness.command import run_program
from testbed.client import Volume, make_page, write_in_parallel, write_pages
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.conditions import wait_for_empty_logs, wait_for_idle_disks, wait_until_out_of_sync
from testbed.disks import roll_back_disk
from testbed.network import Network
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import pause_processes, signal_processes, start_thread
from testbed.store_files import (
    TABLE_SIZE, find_image, find_pattern, flip_bit, get_log_path, wait_for_checkpoint,
    write_file_range)
from testbed.timing import poll_until
from testbed.units import BLOCK_SIZE, GIB, KIB, MIB, PAGE_SIZE


def test_damaged_last_batch():
    """K3: with one member stopped, the others are killed just after an acknowledgment. One bit of
    that record flips in one log, and the intact node starts last. Control: no bit flips."""
    cluster = start_cluster("--controllers", "1")
    intact, damaged, lagging = CHUNKSERVERS
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, old_data, expected = Volume(is_writer=True), os.urandom(16 * KIB), os.urandom(16 * KIB)
    volume.write_checked(0, old_data)
    cluster.stop_node(lagging)
    wait_until_out_of_sync(cluster, lagging)
    wait_for_idle_disks(cluster)
    pids = [cluster.get_pid(name) for name in (damaged, intact)]
    volume.write_checked(0, expected)
    signal_processes(pids, signal.SIGKILL)
    cluster.kill_nodes([damaged, intact])
    if not IS_CONTROL:
        flip_bit(get_log_path(cluster, damaged), expected[10000:10032])
    cluster.try_start_nodes((damaged, lagging))
    volume.read_range(0, len(expected))
    cluster.try_start_node(intact)
    cluster.wait_until_healthy()
    status, data = volume.read_range(0, len(expected))
    check_outcome(
        data == expected,
        f"expected the acknowledged write; got '{status}' with the previous"
        f" data={data == old_data}, and `volume verify` gives {cluster.try_verify()}",
    )


@pytest.mark.parametrize(
    "variant", ["rollback", "power-loss", "flip-bit", "in-place", "power-loss-in-place"]
)
def test_undetected_rollback_loses_write(variant):
    """K2: with one backup down, the other members crash after an acknowledgment. One loses that
    write, and the intact primary starts last. With `power-loss`, the controllers crash too, 3 s
    after the write. Control: no disk changes."""
    old_data, new_data = b"old data" * 512, b"new data" * 512
    cluster = start_cluster()
    Network(cluster)
    cluster.create_volume()
    volume = Volume(is_writer=True)
    volume.write_checked(0, old_data)
    cluster.wait_until_healthy()
    primary, (backup, lagging_backup) = cluster.get_primary(), cluster.get_backups()
    data_directory, snapshot_directory = (
        cluster.get_data_directory(backup), cluster.root / "snapshot",
    )
    cluster.kill_node(lagging_backup)
    time.sleep(1.5)  # The idle disks no longer change, so the copy is consistent.
    run_program("cp", "-a", data_directory, snapshot_directory)
    volume.write_checked(0, new_data)
    loses_power = variant.startswith("power-loss")
    if loses_power:
        time.sleep(3)
    crashed = [backup, primary, *(cluster.list_names("controller") if loses_power else [])]
    for name in crashed:
        os.kill(cluster.get_pid(name), signal.SIGSTOP)
    for name in reversed(crashed):
        cluster.kill_node(name)
    if variant == "flip-bit" and not IS_CONTROL:
        flip_bit(get_log_path(cluster, backup), new_data[:64])
    elif not IS_CONTROL:
        roll_back_disk(cluster, backup, snapshot_directory, variant.endswith("in-place"))
    for name in [*crashed[2:], backup, lagging_backup]:
        cluster.start_child_node(name)
    time.sleep(10)
    cluster.start_child_node(primary)
    cluster.wait_until_healthy()
    status, data = Volume().read_range(0, len(new_data))
    check_outcome(
        status != "ok" or data == new_data,
        f"expected the acknowledged {new_data[:8]}; got "
        f"{data[:8]} ({status}) from a healthy cluster",
    )


def test_rollback_after_joint_power_loss():
    """K2: with one member stopped, all processes are killed. A disk is rolled back within its last
    boot, and the node that has the write starts last. Control: no rollback."""
    cluster = start_cluster("--controllers", "1")
    intact, rolled_back, lagging = CHUNKSERVERS
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, old_data, expected = Volume(is_writer=True), os.urandom(MIB), os.urandom(MIB)
    volume.write_checked(0, old_data)
    cluster.stop_node(lagging)
    wait_until_out_of_sync(cluster, lagging)
    wait_for_idle_disks(cluster)
    data_directory = cluster.get_data_directory(rolled_back)
    run_program("cp", "-a", data_directory, cluster.root / "copy")
    time.sleep(2)
    volume.write_checked(0, expected)
    volume.close_volume()
    time.sleep(3)
    pids = [cluster.get_pid(name) for name in ("controller-1", intact, rolled_back)]
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        signal_processes(pids, signal_number)
    cluster.kill_nodes(["controller-1", intact, rolled_back])
    if not IS_CONTROL:
        roll_back_disk(cluster, rolled_back, cluster.root / "copy")
    cluster.try_start_nodes(("controller-1", rolled_back, lagging))
    Volume().read_range(0, MIB)
    cluster.try_start_node(intact)
    cluster.wait_until_healthy()
    status, data = Volume().read_range(0, MIB)
    check_outcome(
        data == expected,
        f"expected the acknowledged write; got '{status}' with the previous"
        f" data={data == old_data}, and `volume verify` gives {cluster.try_verify()}",
    )


def test_damaged_log_record_deletes_intact_image():
    """K43: with one member stopped, one bit flips in each other log, in different records, so that
    every write still has a good copy. Control: in one log only."""
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, pages = Volume(is_writer=True), [os.urandom(16 * KIB) for _ in range(100)]
    volume.write_checked(GIB, os.urandom(8 * MIB))
    wait_for_empty_logs(cluster)
    cluster.stop_node(CHUNKSERVERS[2])
    for index, page in enumerate(pages):
        volume.write_checked(index * 16 * KIB, page)
    wait_for_idle_disks(cluster)
    for name, page in zip(CHUNKSERVERS[:2], (pages[10], None if IS_CONTROL else pages[50])):
        cluster.stop_node(name)
        if page:
            flip_bit(get_log_path(cluster, name), page[10000:10032])
        cluster.try_start_node(name)
    cluster.try_start_node(CHUNKSERVERS[2])
    if not poll_until(cluster.is_healthy, 20):
        log_step(cluster.get_status_text(), list(cluster.directory.glob("*/data/*.image")))
        log_step(
            cluster.run("volume", "force-recover", "db", "--accept-data-loss", check=False).stdout
        )
    status, data = Volume().read_range(0, len(pages) * 16 * KIB)
    lost_count = sum(
        data[index * 16 * KIB:][:16 * KIB] != page for index, page in enumerate(pages)
    )
    summary = (
        f"expected at most the 2 damaged writes to be lost; got '{status[:50]}' and {lost_count} of"
        f" {len(pages)} acknowledged writes lost"
    )
    check_outcome(lost_count <= 2, summary)


@pytest.mark.parametrize("variant", ["512", "10000", "late-start", "while-running"])
def test_damaged_neighboring_records(variant):
    """K172: as K43, with writes of `variant` bytes. The damage is in a block of the log that has a
    directory, or in two records that share a block of the chunk. In the other variants of the
    latter, one node starts late, or the bits flip in a serving epoch. Control: writes of 16 KiB."""
    length = 16 * KIB if IS_CONTROL else 512 if variant == "512" else 10000
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, records = Volume(is_writer=True), [os.urandom(length) for _ in range(100)]
    cluster.stop_node(CHUNKSERVERS[2])
    for index, record in enumerate(records):
        volume.write_checked(index * length, record)
    wait_for_idle_disks(cluster)
    cluster.kill_nodes(CHUNKSERVERS[:2])
    if variant == "while-running":
        cluster.try_start_nodes(CHUNKSERVERS[:2])  # The payloads are no longer cached.
        volume.write_checked(GIB, os.urandom(BLOCK_SIZE))
    for name, record in zip(CHUNKSERVERS, records[50:52]):
        flip_bit(get_log_path(cluster, name), record[length // 2:][:16])
    if variant == "late-start":
        cluster.try_start_nodes(CHUNKSERVERS[::2])
        time.sleep(8)
        cluster.try_start_node(CHUNKSERVERS[1])
    else:
        for name in CHUNKSERVERS[2 if variant == "while-running" else 0:]:
            cluster.try_start_node(name)
    poll_until(cluster.is_healthy, 20)
    status, data = Volume(timeout_s=30).read_range(0, len(records) * length)
    check_outcome(data == b"".join(records), f"expected all 100 writes; got '{status[:80]}'")
    cluster.wait_until_healthy()


def test_writes_into_deleted_log():
    """K7: with one member stopped, the log of a second is deleted under its process. Control:
    nothing is deleted."""
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, pages = Volume(is_writer=True, timeout_s=2), []
    cluster.stop_node(CHUNKSERVERS[2])
    wait_until_out_of_sync(cluster, CHUNKSERVERS[2])
    if not IS_CONTROL:
        get_log_path(cluster, CHUNKSERVERS[1]).unlink()
    while (
        len(pages) < 50
        and volume.write_range(len(pages) * BLOCK_SIZE, page := os.urandom(512)) == "ok"
    ):
        pages.append(page)
    logs = [path.read_bytes()[:4 * MIB] for path in cluster.directory.glob("*/data/shard-0.log")]
    single_count = sum(sum(page in log for log in logs) < 2 for page in pages)
    summary = (
        f"expected each acknowledged write in two logs; got {single_count} of {len(pages)} in fewer"
    )
    check_outcome(single_count == 0, summary)


def test_retry_acknowledges_lost_payload():
    """K139: only the primary has logged a write when all nodes are killed. That record is damaged,
    one backup loses its disk, and the client resends the write. Control: no damage."""
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, expected, statuses = Volume(is_writer=True, timeout_s=40), os.urandom(16 * KIB), []
    volume.write_checked(0, os.urandom(16 * KIB))
    wait_for_empty_logs(cluster)
    primary, (survivor, lost) = cluster.get_primary(), cluster.get_backups()
    pids = {name: cluster.get_pid(name) for name in CHUNKSERVERS}
    pause_processes([pids[survivor], pids[lost]])
    writer = start_thread(lambda: statuses.append(volume.write_range(0, expected)))
    assert poll_until(lambda: find_pattern(get_log_path(cluster, primary), expected[10000:10032]))
    time.sleep(0.2)
    for pid in pids.values():
        os.kill(pid, signal.SIGKILL)
    cluster.kill_nodes(CHUNKSERVERS)
    assert not statuses, f"the write completed before the kill: {statuses}"
    if not IS_CONTROL:
        flip_bit(get_log_path(cluster, primary), expected[10000:10032])
    cluster.replace_disk(lost)
    cluster.try_start_nodes((primary, survivor, lost))
    writer.join()
    if statuses[0] != "ok":
        return
    poll_until(cluster.is_healthy, 10)
    status, data = volume.read_range(0, len(expected))
    check_outcome((status, data) == ("ok", expected),
                  f"expected the acknowledged write; got '{status[:80]}'")


def test_damaged_chunk_stalls_on_unacknowledged_record():
    """K146: a chunk has a block with no good copy. Only the primary has logged a later write when
    all nodes are killed, and that record is damaged. Control: no damaged block."""
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, page = Volume(is_writer=True, timeout_s=30), os.urandom(16 * KIB)
    for offset in (0, 8 * MIB):
        wait_for_checkpoint(cluster, offset, write_in_parallel(volume, [offset], 16 * KIB))
    wait_for_empty_logs(cluster)
    for name in [] if IS_CONTROL else CHUNKSERVERS:
        write_file_range(find_image(cluster, name), TABLE_SIZE + 8 * MIB, b"corrupt!")
    cluster.try_verify()
    wait_for_idle_disks(cluster)
    primary, backups = cluster.get_primary(), cluster.get_backups()
    pids = {name: cluster.get_pid(name) for name in CHUNKSERVERS}
    pause_processes([pids[name] for name in backups])
    start_thread(volume.write_range, MIB, page)
    assert poll_until(lambda: find_pattern(get_log_path(cluster, primary), page[10000:10032]))
    time.sleep(0.2)
    for pid in pids.values():
        os.kill(pid, signal.SIGKILL)
    cluster.kill_nodes(CHUNKSERVERS)
    flip_bit(get_log_path(cluster, primary), page[10000:10032])
    for name in backups:
        cluster.set_node_option(name, "injection.disk_latency", "20ms")
    for name in (primary, *backups):
        cluster.try_start_node(name)
    status = volume.read_range(0, 16 * KIB)[0]
    summary = (
        f"expected a read of intact bytes to succeed; got '{status[:120]}' in epoch"
        f" {cluster.get_epoch()}"
    )
    log_step(cluster.get_status_text())
    check_outcome(status == "ok", summary)


def test_graceful_stop_distrusts_moved_directory():
    """K157: after `cleat dev down`, one data directory is moved with `cp -a`, and another node's
    disk is replaced. Control: the chunkservers stop before the controller."""
    cluster = start_cluster("--controllers", "1")
    moved, replaced, unchanged = servers = cluster.list_names("chunkserver")
    controllers, members = cluster.list_names("controller"), cluster.list_names("etcd")
    cluster.create_volume()
    cluster.wait_until_healthy()
    writer = Volume(is_writer=True)
    for _ in range(30):
        write_pages(writer, {0: "committed"})
        time.sleep(0.1)
    writer.close_volume()
    if IS_CONTROL:
        for names in (servers, controllers, members):
            cluster.stop_nodes(names)
            time.sleep(2)
    else:
        cluster.stop()
    data_directory = cluster.get_data_directory(moved)
    run_program("cp", "-a", data_directory, cluster.root / "moved")
    shutil.rmtree(data_directory)
    (cluster.root / "moved").rename(data_directory)
    cluster.wipe_node(replaced)
    cluster.try_start_nodes(members + controllers + servers)
    cluster.allow_new_disk(replaced)
    is_healthy = poll_until(cluster.is_healthy, 40, 0.5)
    status, data = Volume(timeout_s=3).read_range(0, PAGE_SIZE)
    summary = (
        f"expected recovery from two intact replicas within 40 s; the read gave '{status[:60]}';"
        f" {cluster.get_status_text()[:800]}"
    )
    check_outcome(is_healthy and data == make_page("committed"), summary)
