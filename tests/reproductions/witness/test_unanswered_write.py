"""Rollbacks in place that the witness does not reveal."""

import signal
import time

import pytest

from harness.command import run_program
from testbed.client import Volume, describe_page, make_page
from testbed.cluster import CHUNKSERVERS, get_group_id, start_cluster
from testbed.conditions import wait_until_out_of_sync
from testbed.disks import roll_back_disk
from testbed.network import Network, add_packet_filter
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import signal_processes, start_python
from testbed.timing import poll_until
from testbed.units import PAGE_SIZE

WRITER_SOURCE = """
import os, sys
os.setgid(int(sys.argv[1]))
from testbed.client import Volume, make_page
volume = Volume(is_writer=True)
print(volume.write_range(0, make_page("old")))
sys.stdin.readline()
volume.set_timeout(0.5)
print(volume.write_range(0, make_page("unanswered")))
sys.stdin.readline()
volume.close_volume()
"""


def copy_idle_directory(cluster, name):
    time.sleep(1.5)  # The idle disks no longer change, so the copy is consistent.
    run_program("cp", "-a", cluster.get_data_directory(name), cluster.root / "copy")
    return cluster.root / "copy"


def crash_nodes(cluster, pids_by_name):
    """The IDs are known in advance, so that no heartbeat reports the last log position."""
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        signal_processes(pids_by_name.values(), signal_number)
    cluster.kill_nodes(pids_by_name)


@pytest.mark.parametrize("variant", ["close", "cut-off"])
def test_read_write_disappears_after_rollback(variant):
    """K320: one backup is stopped. A write commits, its reply is dropped, and a reader reads it.
    Both other members crash, and the writer closes, or reaches only the controller. The backup that
    has the write is rolled back in place, and the intact primary starts last. Control: no rollback.
    """
    cluster = start_cluster("--controllers", "1")
    network = Network(cluster)
    cluster.create_volume()
    cluster.wait_until_healthy()
    writer = start_python(WRITER_SOURCE, get_group_id("writer"))
    assert writer.stdout.readline().strip() == "ok"
    primary, (backup, lagging) = cluster.get_primary(), cluster.get_backups()
    cluster.stop_node(lagging)
    wait_until_out_of_sync(cluster, lagging)
    reader = Volume(timeout_s=30 if variant == "close" else 10)
    assert reader.read_range(0, PAGE_SIZE) == ("ok", make_page("old"))
    copy_path = copy_idle_directory(cluster, backup)
    add_packet_filter("replies", *(condition for name in CHUNKSERVERS
                                   for condition in network.match_packets(name, "writer")))
    pids_by_name = {name: cluster.get_pid(name) for name in (backup, primary)}
    writer.stdin.write("write\n")
    assert poll_until(lambda: reader.read_range(0, PAGE_SIZE) == ("ok", make_page("unanswered")),
                      interval_s=0.001)
    crash_nodes(cluster, pids_by_name)
    write_status = writer.stdout.readline().strip()
    assert write_status != "ok"
    if variant == "close":
        writer.stdin.write("close\n")
        assert writer.wait(30) == 0
    if not IS_CONTROL:
        roll_back_disk(cluster, backup, copy_path, is_in_place=True)
    for name in (backup, lagging):
        cluster.start_child_node(name)
    log_step("without the primary:", describe_page(reader.read_range(0, PAGE_SIZE)[1]))
    reader.set_timeout(30)
    cluster.start_child_node(primary)
    cluster.wait_until_healthy()
    status, data = reader.read_range(0, PAGE_SIZE)
    check_outcome((status, data) == ("ok", make_page("unanswered")),
                  f"""expected the page 'unanswered', which the same handle has read; got
                  {describe_page(data)} ({status}) from a healthy cluster; the write gave
                  '{write_status[:40]}'""")
