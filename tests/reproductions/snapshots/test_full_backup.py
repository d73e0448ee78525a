"""Deletion of a snapshot while a backup with a full disk is catching up."""

import time

from testbed.client import Volume, fill_range
from testbed.cluster import start_cluster
from testbed.disks import list_free_mib, restart_on_disk
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.store_files import get_image_mib
from testbed.timing import poll_until
from testbed.units import MIB

DATA_MIB, DISK_MIB = 200, 330
RECOVERY_TIMEOUT_S = 40


def test_full_backup_keeps_deleted_snapshot():
    """K705: one backup's disk holds the volume's 200 MiB, but not a snapshot too. Everything is
    overwritten after a snapshot, so that backup fills up and falls behind. The snapshot is then
    deleted. Control: it is deleted after 100 MiB of the overwrite, when the backup's disk is low on
    space and the backup is still in sync."""
    cluster = start_cluster("--controllers", "1", "--network-threads", "0", "--log-size", "16MiB")
    cluster.create_volume()
    cluster.wait_until_healthy()
    backup = cluster.get_backups()[0]
    mount_point = restart_on_disk(cluster, backup, DISK_MIB)
    cluster.wait_for_second_boot(backup)
    cluster.wait_until_healthy()
    writer = Volume(is_writer=True)
    fill_range(writer, DATA_MIB * MIB, MIB)
    cluster.run("snapshot", "create", "db", "nightly")
    fill_range(writer, (DATA_MIB // 2 if IS_CONTROL else DATA_MIB) * MIB, MIB)
    # The pause lets the backup begin its block copy.
    time.sleep(5)
    log_step(f"{backup} has {list_free_mib([mount_point])} MiB free; in sync:",
             cluster.list_chunks()[0]["in_sync"])
    cluster.run("snapshot", "delete", "db", "nightly")
    has_recovered = poll_until(
        lambda: get_image_mib(cluster, backup) < DATA_MIB + 10 and cluster.is_healthy(),
        RECOVERY_TIMEOUT_S, 0.5)
    sizes = {name: get_image_mib(cluster, name) for name in cluster.list_names("chunkserver")}
    in_sync = cluster.list_chunks()[0]["in_sync"]
    check_outcome(has_recovered,
                  f"expected {DATA_MIB} MiB of images on each node and three replicas in sync "
                  f"within {RECOVERY_TIMEOUT_S} s of the deletion; got MiB {sizes}, and {in_sync} "
                  "in sync")
