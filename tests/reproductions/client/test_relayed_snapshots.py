"""A writer whose requests a backup relays to the primary."""

import time

import pytest

from testbed.client import Volume
from testbed.cluster import start_cluster
from testbed.network import Network, become_client
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.timing import measure_call

STALL_BOUND_S = 15
WRITE_TIMEOUT_S = 70


@pytest.mark.parametrize("variant", ["partitioned-backups", "successive-cuts"])
def test_relayed_writer_continues_after_snapshot(variant):
    """K752: the writer is cut off from the primary, and writes through a relay. The primary stays
    because the backups cannot reach each other, or because the writer was cut off from each before.
    Trigger: a snapshot is then taken. Control: none is."""
    cluster = start_cluster()
    network = Network(cluster)
    cluster.create_volume()
    cluster.wait_until_healthy()
    become_client("writer")
    writer = Volume(is_writer=True, timeout_s=WRITE_TIMEOUT_S)
    writer.write_checked(0, b"direct")
    if variant == "partitioned-backups":
        first_backup, second_backup = cluster.get_backups()
        network.cut_links(first_backup, [second_backup])
        time.sleep(10)
    for _ in range(6):
        if variant == "successive-cuts":
            network.restore_links()
        primary = cluster.get_primary()
        network.cut_links("writer", [primary])
        writer.write_checked(0, b"relayed")
        time.sleep(3)
        log_step(f"the writer is cut off from {primary}; the primary is {cluster.get_primary()}")
        if cluster.get_primary() == primary:
            break
    assert cluster.get_primary() == primary, "the writer uses no relay"
    writer.write_checked(0, b"relayed")
    if not IS_CONTROL:
        cluster.run("snapshot", "create", "db", "monday")
    status, stall_s = measure_call(writer.write_range, 0, b"later")
    log_step(cluster.get_status_text())
    check_outcome(status == "ok" and stall_s <= STALL_BOUND_S, f"""expected a write within
                  {STALL_BOUND_S} s; got {status[:300]!r} after {stall_s:.1f} s""")
