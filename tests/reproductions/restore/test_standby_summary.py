"""What a standby remembers across `metadata restore --overwrite`."""

import os
import signal
import time

from testbed.client import write_and_close
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.metadata import back_up_metadata, replace_etcd, restore_metadata
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.timing import poll_until


def test_overwrite_discards_standby_summary():
    """K8: a volume is deleted while the chunkservers are stopped. The leader is lost just after a
    restore with --overwrite, and both standbys keep running. Control: etcd is replaced first."""
    cluster = start_cluster("--lease-duration", "3s")
    cluster.create_volume()
    write_and_close({0: "deleted"})
    backup_path = back_up_metadata(cluster)
    cluster.stop_nodes(CHUNKSERVERS)
    cluster.run("volume", "delete", "db", "--force")
    time.sleep(2)
    if IS_CONTROL:
        replace_etcd(cluster)
        time.sleep(2)
    leader_pid = cluster.get_pid(cluster.get_leader())
    restore_metadata(cluster, backup_path, "--overwrite")
    os.kill(leader_pid, signal.SIGKILL)
    cluster.try_start_nodes(CHUNKSERVERS)
    poll_until(cluster.is_healthy, 15)
    status_text = cluster.get_status_text()
    check_outcome("was deleted after the backup" in status_text,
                  f"expected the deleted volume not to be served; status: {status_text}")
