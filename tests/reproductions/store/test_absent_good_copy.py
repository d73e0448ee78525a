"""The runbook's "A chunk is damaged": first start any stopped member."""

from testbed.client import Volume, describe_page, make_page, write_and_close
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.conditions import wait_for_empty_logs, wait_until_ready
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.store_files import corrupt_block
from testbed.timing import poll_until
from testbed.units import PAGE_SIZE

ABSENT_NODE = CHUNKSERVERS[0]
OBSERVATION_S = 15


def test_replaced_member_with_last_good_copy_is_ignored():
    """K684: one member is down for longer than `rebuild_delay`, and the two others have one block
    damaged, which the status reports. The member then returns. Control: a longer delay."""
    delay = "1h" if IS_CONTROL else "8s"
    cluster = start_cluster("--controllers", "1", "--balance-interval", "1h",
                            "--rebuild-delay", delay, "--rack-rebuild-delay", delay)
    write_and_close({0: "committed"}, cluster.create_volume())
    wait_for_empty_logs(cluster)
    cluster.kill_node(ABSENT_NODE)
    for name in CHUNKSERVERS[1:]:
        corrupt_block(cluster, name, 0)
    log_step(Volume(timeout_s=2).read_range(0, PAGE_SIZE)[0])
    assert poll_until(lambda: cluster.get_status_field("damaged_chunk_count"))
    assert ABSENT_NODE in cluster.list_chunks()[0]["replicas"]
    cluster.add_chunkserver("rack-1")
    poll_until(lambda: ABSENT_NODE not in cluster.list_chunks()[0]["replicas"], OBSERVATION_S)
    cluster.start_node(ABSENT_NODE)
    wait_until_ready(cluster, ABSENT_NODE)
    poll_until(cluster.is_healthy, OBSERVATION_S)
    status, data = Volume(timeout_s=10).read_range(0, PAGE_SIZE)
    image_count = len(list(cluster.get_data_directory(ABSENT_NODE).glob("*.image")))
    check_outcome(data == make_page("committed"),
                  f"expected 'committed'; got '{status}' and {describe_page(data)}; the returned "
                  f"node has {image_count} images")
