"""Mounts that reach the controller leader only through a standby."""

import os
import time

import pytest

from testbed.cluster import get_group_id, start_cluster
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.network import Network
from testbed.outcome import IS_CONTROL, check_outcome


@pytest.mark.parametrize("client_name", ["reader", "writer"])
def test_read_write_open_fails_without_link_to_leader(client_name):
    """K814: one mount loses its link to the leader, and reaches both standbys. 2 s later, the
    reader opens a file with O_RDWR. Control: the lost link is one to a standby."""
    def mount_in_group(name, *flags):
        launcher = ["setpriv", "--regid", get_group_id(name), "--keep-groups"]
        return start_mount(cluster, name, *flags, launcher=launcher)[0]

    cluster = start_cluster()
    create_file_system(cluster)
    network = Network(cluster)
    time.sleep(16)  # A new leader's list of readers is incomplete for 15 s.
    write_and_sync(mount_in_group("writer") / "table", b"page")
    reader_path = mount_in_group("reader", "--read-only")
    leader = cluster.get_leader()
    standby = next(name for name in cluster.list_names("controller") if name != leader)
    network.cut_links(client_name, [standby if IS_CONTROL else leader])
    time.sleep(2)
    try:
        os.close(os.open(reader_path / "table", os.O_RDWR))
        result = "ok"
    except OSError as error:
        result = str(error)
    check_outcome(result == "ok", f"expected a standby to relay after 1 s; got {result}")
