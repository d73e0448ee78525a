"""`cleat status --check` after the restore of a backup that has no volume in service."""

import time

from testbed.client import write_and_close
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.metadata import back_up_metadata, replace_etcd, restore_metadata
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import get_output

SUMMARY_SAVE_TIME_S = 2
INHERITED_LEASE_S = 5


def test_status_is_healthy_while_restored_volumes_are_missing():
    """K688: the backup is from before the only volume, and no chunkserver has started since the
    restore. Control: the backup has the volume."""
    cluster = start_cluster("--lease-duration", "2s")
    backup_path = back_up_metadata(cluster)
    cluster.create_volume()
    write_and_close({0: "data"})
    if IS_CONTROL:
        back_up_metadata(cluster)
    time.sleep(SUMMARY_SAVE_TIME_S)
    cluster.kill_nodes(CHUNKSERVERS)
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path)
    time.sleep(INHERITED_LEASE_S)
    result = cluster.run("status", "--check", check=False)
    check_outcome(result.returncode != 0,
                  f"expected a failure, as no listed node has reported and a volume is missing; "
                  f"got the exit status {result.returncode} and: {get_output(result)}")
