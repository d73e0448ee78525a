"""A failover beside many handles that share the writer's credential, and so its rate limit."""

import time

from testbed.client import Volume, make_page
from testbed.cluster import start_cluster
from testbed.conditions import wait_until_out_of_sync
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import start_thread
from testbed.rpc_client import issue_credential
from testbed.timing import measure_call
from testbed.units import PAGE_SIZE, STALL_BOUND_S

READER_COUNT = 200


def read_repeatedly(reader):
    while True:
        reader.read_range(0, PAGE_SIZE)
        time.sleep(0.2)


def test_route_polls_starve_witness_report():
    """K930: a process with the writer's credential also has 200 read-only handles, each with a read
    in progress. With one member stopped, the primary is killed and restarted, three times.
    Control: the readers have a credential of their own."""
    cluster = start_cluster()
    cluster.create_volume()
    cluster.wait_until_healthy()
    config = issue_credential(cluster, "writer", "db") / "client.toml"
    writer = Volume(is_writer=True, timeout_s=70, config=config)
    writer.write_checked(0, make_page("first"))
    if IS_CONTROL:
        config = issue_credential(cluster, "reader", "db") / "client.toml"
    client = Volume(config=config).client
    for _ in range(READER_COUNT):
        start_thread(read_repeatedly, Volume(timeout_s=-1, client=client))
    absent_node = cluster.get_backups()[0]
    cluster.stop_node(absent_node)
    wait_until_out_of_sync(cluster, absent_node)
    for _ in range(3):
        time.sleep(5)
        primary = cluster.get_primary()
        cluster.kill_node(primary)
        time.sleep(2)
        cluster.start_node(primary)
        status, stall_s = measure_call(writer.write_range, 0, make_page("second"))
        check_outcome(status == "ok" and stall_s < STALL_BOUND_S,
                      f"""expected a write within {STALL_BOUND_S} s of the restart; got {status!r}
                      after {stall_s:.1f} s""")
