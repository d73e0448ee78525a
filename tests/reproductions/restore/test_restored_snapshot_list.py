"""`snapshot list` before the chunks of a restored volume have reported their snapshots."""

import json

from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.conditions import wait_for_empty_logs
from testbed.metadata import back_up_metadata, replace_etcd, restore_metadata
from testbed.outcome import IS_CONTROL, check_outcome


def test_snapshot_list_is_outdated_after_restore():
    """K688: after the backup, one snapshot is deleted and another is taken. `snapshot list` runs
    after the restore, while one chunkserver is still down. Control: it runs once all serve."""
    cluster = start_cluster("--lease-duration", "2s")
    cluster.create_volume()
    cluster.run("snapshot", "create", "db", "monday")
    backup_path = back_up_metadata(cluster)
    cluster.run("snapshot", "delete", "db", "monday")
    snapshot_id = cluster.get_report("snapshot", "create", "db", "tuesday")["snapshot_id"]
    wait_for_empty_logs(cluster)
    if not IS_CONTROL:
        cluster.kill_node(CHUNKSERVERS[0])
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path)
    if IS_CONTROL:
        cluster.wait_until_healthy()
        cluster.verify_volume()

    result = cluster.run("snapshot", "list", "db", "--json", check=False)
    names = [entry["name"] for entry in json.loads(result.stdout or "{}").get("snapshots", [])]
    expected_names = [f"recovered-{snapshot_id}"]
    check_outcome(names == expected_names or result.returncode != 0 or result.stderr,
                  f"expected {expected_names}, an error or a warning; got {names} with the exit "
                  f"status {result.returncode}")
