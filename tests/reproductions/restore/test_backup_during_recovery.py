"""A metadata backup that is taken while a forced recovery is copying."""

from testbed.client import Volume, fill_range, write_and_close
from testbed.cluster import Cluster, start_cluster
from testbed.metadata import back_up_metadata, replace_etcd, restore_metadata
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import get_output
from testbed.units import MIB


def list_snapshot_ids(cluster: Cluster) -> list[int]:
    snapshots = cluster.wait_for_field("snapshots", "snapshot", "list", "db")
    return [int(snapshot["snapshot_id"]) for snapshot in snapshots]


def test_backup_during_forced_recovery_loses_later_snapshots():
    """K682: the metadata is backed up right after `volume force-recover` returns. Snapshots are
    taken once the cluster is healthy again, and then etcd is lost. Control: the backup is taken
    once the cluster is healthy."""
    cluster = start_cluster("--lease-duration", "2s", "--copy-rate", "16MiB")
    cluster.create_volume()
    writer = Volume(is_writer=True)
    fill_range(writer, 48 * MIB)
    writer.close_volume()
    cluster.run("snapshot", "create", "db", "monday")
    lost_nodes = cluster.get_backups()
    cluster.kill_nodes(lost_nodes)
    for name in lost_nodes:
        cluster.replace_disk(name)
        cluster.start_node(name)
    cluster.wait_for_second_boot(lost_nodes[0])
    cluster.wait_for_second_boot(lost_nodes[1])
    log_step(get_output(cluster.run("volume", "force-recover", "db", "--accept-data-loss")))
    if IS_CONTROL:
        cluster.wait_until_healthy()
        cluster.verify_volume()
        cluster.run("snapshot", "create", "db", "control")
    backup_path = back_up_metadata(cluster)
    cluster.wait_until_healthy()
    cluster.verify_volume()

    for name in ("tuesday", "wednesday"):
        write_and_close({0: name})
        cluster.run("snapshot", "create", "db", name)
    expected_ids = list_snapshot_ids(cluster)
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path)
    cluster.wait_until_healthy()
    cluster.verify_volume()
    cluster.run("snapshot", "create", "db", "thursday")
    actual_ids = list_snapshot_ids(cluster)[:-1]
    check_outcome(actual_ids == expected_ids,
                  f"expected the snapshot IDs {expected_ids} after the restore; got {actual_ids}; "
                  f"the status is: {cluster.get_status_text()}")
