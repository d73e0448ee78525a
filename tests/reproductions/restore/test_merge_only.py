"""`volume force-recover --merge-only` after a restore, with no disk rolled back."""

import pytest

from testbed.client import Volume, describe_page, write_and_close
from testbed.cluster import Cluster, start_cluster
from testbed.conditions import wait_for_idle_disks
from testbed.metadata import (FORCED_RECOVERY_COMMAND, back_up_metadata, replace_etcd,
                              restore_metadata)
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import get_output
from testbed.timing import poll_until
from testbed.units import PAGE_SIZE


def list_snapshot_ids(cluster: Cluster) -> list[int]:
    snapshots = cluster.wait_for_field("snapshots", "snapshot", "list", "db")
    return [int(snapshot["snapshot_id"]) for snapshot in snapshots]


@pytest.mark.parametrize("is_in_backup", [False, True])
def test_merge_only_deletes_intact_snapshots(is_in_backup):
    """K680: two snapshots are taken while one member is stopped. Then etcd and another member are
    lost, the stopped member starts on its disk, and the operator runs the command that the status
    gives. Control: the member stops after the snapshots."""
    cluster = start_cluster("--lease-duration", "2s")
    cluster.create_volume()
    write_and_close({0: "sunday"})
    backup_path = back_up_metadata(cluster)
    stopped_node, lost_node = cluster.get_backups()
    if not IS_CONTROL:
        cluster.stop_node(stopped_node)
    for name in ("monday", "tuesday"):
        write_and_close({0: name})
        cluster.run("snapshot", "create", "db", name)
    write_and_close({0: "wednesday"})
    expected_ids = list_snapshot_ids(cluster)
    if is_in_backup:
        back_up_metadata(cluster)
    wait_for_idle_disks(cluster)
    cluster.stop_node(stopped_node)

    cluster.kill_node(lost_node)
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path)
    cluster.start_node(stopped_node)
    cluster.run("node", "remove", lost_node, "--no-wait")
    assert poll_until(lambda: FORCED_RECOVERY_COMMAND in cluster.get_status_text())
    output = get_output(cluster.run(*FORCED_RECOVERY_COMMAND.split()))
    cluster.add_chunkserver("new-rack")
    cluster.wait_until_healthy()

    status, data = Volume().read_range(0, PAGE_SIZE)
    assert (status, describe_page(data)) == ("ok", "'wednesday'"), "the merge has lost a write"
    cluster.run("snapshot", "create", "db", "thursday")  # Waits for the chunk's snapshot table.
    actual_ids = list_snapshot_ids(cluster)[:-1]
    check_outcome(actual_ids == expected_ids,
                  f"expected the snapshot IDs {expected_ids}, as no disk was rolled back; got "
                  f"{actual_ids} after the output: {output}")
