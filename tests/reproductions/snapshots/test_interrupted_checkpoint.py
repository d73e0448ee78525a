"""The merge of a head whose checkpoint was interrupted."""

import os
import signal
import time

from testbed.client import Volume, fill_range
from testbed.cluster import start_cluster
from testbed.conditions import wait_for_empty_logs
from testbed.disks import list_free_mib, move_to_disk
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.timing import poll_until
from testbed.units import MIB

DATA_MIB, DISK_MIB = 200, 330
RECOVERY_TIMEOUT_S = 60
# kMaxHeadRounds of the store's merger, which then pauses for 60 s.
HEAD_ROUND_COUNT = 3


def list_images(cluster, name):
    return list(cluster.get_data_directory(name).glob("*.image"))


def get_layer_sizes(cluster, name):
    """Return the allocated bytes by layer number. Only the first layer's file has no number."""
    try:
        return {int(path.suffixes[-2][1:]) if len(path.suffixes) == 3 else 0:
                path.stat().st_blocks * 512 for path in list_images(cluster, name)}
    except FileNotFoundError:  # A merge has ended.
        return get_layer_sizes(cluster, name)


def get_image_mib(cluster, name):
    return sum(get_layer_sizes(cluster, name).values()) // MIB


def pause_merger(cluster, writer, name):
    """Delete a snapshot, and write until the merger of node `name` has used up its rounds, each of
    which adds a head. Return False if a round has completed the merge instead."""
    cluster.run("snapshot", "create", "db", "nightly")
    fill_range(writer, 4 * MIB, MIB)
    assert poll_until(lambda: len(get_layer_sizes(cluster, name)) == 2), f"{name} has no cut"
    last_head = max(get_layer_sizes(cluster, name)) + HEAD_ROUND_COUNT
    cluster.run("snapshot", "delete", "db", "nightly")
    while True:
        fill_range(writer, 8 * MIB, MIB)
        sizes = get_layer_sizes(cluster, name)
        if len(sizes) == 1 or (len(sizes) == 2 and sizes.get(last_head, 0) >= MIB):
            return len(sizes) == 2


def test_merge_after_interrupted_discard():
    """K704: a snapshot is deleted while the volume is being written, so its layer remains for a
    minute. 200 MiB are written and discarded. One backup is killed during the discard's checkpoint,
    and restarts. Control: it is killed after that checkpoint."""
    cluster = start_cluster("--controllers", "1", "--network-threads", "0", "--log-size", "16MiB",
                            "--disk-latency", "5ms")
    cluster.create_volume()
    cluster.wait_until_healthy()
    backup = cluster.get_backups()[0]
    cluster.stop_node(backup)
    mount_point = move_to_disk(cluster, backup, DISK_MIB)
    cluster.start_node(backup)
    cluster.wait_for_second_boot(backup)
    cluster.wait_until_healthy()
    writer = Volume(is_writer=True, timeout_s=60)
    fill_range(writer, 4 * MIB, MIB)
    assert poll_until(lambda: pause_merger(cluster, writer, backup)), "the merger does not pause"
    fill_range(writer, DATA_MIB * MIB, MIB)
    wait_for_empty_logs(cluster)
    log_step([path.stat().st_blocks * 512 // MIB for path in list_images(cluster, backup)])
    assert len(list_images(cluster, backup)) == 2, "the deleted layer is merged already"

    pid, used_mib = cluster.get_pid(backup), get_image_mib(cluster, backup)
    assert writer.discard_range(0, DATA_MIB * MIB) == "ok"
    assert poll_until(lambda: get_image_mib(cluster, backup) < used_mib - DATA_MIB + 12,
                      interval_s=0.001)
    if IS_CONTROL:
        wait_for_empty_logs(cluster)
    os.kill(pid, signal.SIGKILL)
    cluster.kill_node(backup)
    log_step(f"killed {backup} with {list_free_mib([mount_point])} MiB free")
    cluster.start_node(backup)
    sizes_mib, deadline = [], time.monotonic() + RECOVERY_TIMEOUT_S
    while time.monotonic() < deadline and len(list_images(cluster, backup)) > 1:
        sizes_mib.append(get_image_mib(cluster, backup))
        time.sleep(0.1)
    damage_count = cluster.read_log(backup).count("is damaged or unreadable")
    log_step(cluster.get_status_text())
    check_outcome(damage_count == 0 and get_image_mib(cluster, backup) < 10,
                  f"expected no damage, and under 10 MiB of images for an empty volume; got "
                  f"{damage_count} reports of damage, and {get_image_mib(cluster, backup)} MiB "
                  f"(at most {max(sizes_mib, default=0)}) with {list_free_mib([mount_point])} "
                  "MiB free")
