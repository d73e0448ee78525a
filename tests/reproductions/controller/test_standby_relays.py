"""A client that reaches only standbys, which do not reach the leader."""

import pytest

from test_failed_links import check_request_stall, start_filtered_cluster
from testbed.client import Volume
from testbed.outcome import IS_CONTROL


@pytest.mark.parametrize("role", ["writer", "reader"])
def test_standby_names_no_relay(role):
    """K215: the leader is cut off from the client and the standbys, and the client from the
    primary. Control: the standbys reach the leader."""
    cluster, network, writer = start_filtered_cluster()
    reader, primary, leader = Volume(timeout_s=30), cluster.get_primary(), cluster.get_leader()
    network.cut_links(leader, ["writer", *([] if IS_CONTROL else cluster.list_names("controller"))])
    network.cut_links(primary, ["writer"])
    if role == "writer":
        check_request_stall(writer.write_range, 0, b"data")
    else:
        check_request_stall(lambda: reader.read_range(0, 4)[0])
