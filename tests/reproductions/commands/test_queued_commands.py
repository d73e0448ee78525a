"""Commands that wait for an earlier command on their volume."""

import ctypes
import time

from harness.command import CLEAT
from testbed.client import (OpenError, Volume, describe_page, format_status, library,
                            to_microseconds, write_and_close)
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import get_output
from testbed.timing import poll_until
from testbed.units import PAGE_SIZE


def test_killed_queued_deletion_follows_writer():
    """K1080: with one chunkserver down, the controller restarts, so a resize waits for 2.5 s. A
    deletion waits behind it, and is killed. A writer then opens the volume, writes and closes.
    Control: no resize, so the deletion precedes the open."""
    cluster = start_cluster("--controllers", "1", "--chunkservers", "4", "--racks", "4")
    cluster.create_volume()
    cluster.wait_until_healthy()
    (spare,) = set(cluster.list_names("chunkserver")) - set(cluster.list_chunks()[0]["replicas"])
    cluster.kill_node(spare)
    cluster.stop_node("controller-1")
    cluster.start_node("controller-1")
    cluster.get_leader()
    if not IS_CONTROL:
        cluster.spawn_process(CLEAT, "volume", "resize", "db", "--size", "15GiB")
    time.sleep(0.1)
    deletion = cluster.spawn_process(CLEAT, "volume", "delete", "db", "--force")
    time.sleep(0.2)
    deletion.kill()
    log_step("deletion ended with", deletion.wait(), deletion.read_log())
    try:
        write_and_close({0: "ledger"})
    except OpenError as error:
        return check_outcome("does not exist" in str(error), f"the deletion came first: {error}")
    log_step("the write is acknowledged")
    time.sleep(5)
    try:
        label = describe_page(Volume().read_range(0, PAGE_SIZE)[1])
    except OpenError as error:
        label = str(error)
    check_outcome(label == "'ledger'", f"expected the page 'ledger'; got {label}")


def test_queued_snapshot_is_not_listed():
    """K1080: two members are down, so a resize waits. cleat_create_snapshot times out behind it.
    `snapshot list` runs, and the members return 1 s later. Control: no resize."""
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume(size="15GiB")
    write_and_close({0: "ledger"})
    client = ctypes.c_void_p()
    assert library.cleat_connect(str(cluster.config).encode(), ctypes.byref(client)) == 0
    cluster.run("snapshot", "create", "db", "monday")
    cluster.kill_nodes(CHUNKSERVERS[1:])
    if not IS_CONTROL:
        cluster.spawn_process(CLEAT, "volume", "resize", "db", "--size", "20GiB")
    time.sleep(0.3)
    status = format_status(library.cleat_create_snapshot(client, b"db", b"tuesday",
                                                         to_microseconds(1)))
    assert status.startswith("timeout"), status
    listing = cluster.spawn_process(CLEAT, "snapshot", "list", "db")
    time.sleep(1)
    cluster.try_start_nodes(CHUNKSERVERS[1:])
    assert listing.wait(60) == 0, listing.read_log()
    assert poll_until(cluster.is_healthy)
    time.sleep(5)
    final_list = get_output(cluster.run("snapshot", "list", "db"))
    check_outcome(("tuesday" in listing.read_log()) == ("tuesday" in final_list),
                  f"""expected the list after the timeout to be final; it was
                  '{listing.read_log()}', and later '{final_list}'""")
