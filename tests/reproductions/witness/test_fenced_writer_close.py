"""The close of a fenced writer that has an unanswered write."""

import signal
import time

import pytest

from harness.command import run_program
from testbed.client import Volume, describe_page, make_page
from testbed.cluster import get_group_id, start_cluster
from testbed.conditions import wait_until_out_of_sync
from testbed.disks import roll_back_disk
from testbed.network import Network, add_packet_filter, remove_packet_filter
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import signal_processes, start_python
from testbed.timing import poll_until
from testbed.units import PAGE_SIZE

WRITER_SOURCE = """
import os, sys
os.setgid(int(sys.argv[1]))
from testbed.client import Queue, Volume, make_page
volume = Volume(is_writer=True)
print(volume.write_range(0, make_page("old")))
offset = int(sys.stdin.readline())
print(volume.read_range(offset, 4096)[0])
sys.stdin.readline()
queue = Queue()
volume.submit_write(queue, 0, make_page("unanswered"))
sys.stdin.readline()
print(volume.read_range(offset, 4096)[0])
sys.stdin.readline()
volume.close_volume()
"""
# An open returns kCacheLeaseDuration (250 ms) after its fences, so SIGALRM ends the process first.
OPENER_SOURCE = """
import signal, sys
from testbed.client import Volume
reader = Volume()
print([reader.read_range(index * (10 << 30), 4096)[0] for index in range(3)])
sys.stdin.readline()
signal.setitimer(signal.ITIMER_REAL, 0.2)
Volume(is_writer=True, client=reader.client)
print("opened")
"""


@pytest.mark.parametrize("variant", ["closed", "open"])
def test_close_of_fenced_writer_hides_unanswered_write(variant):
    """K875: as in K320's test, a write commits without a reply, a reader reads it, and its writer
    closes. Before that, a second writer's open fences it, and is killed. In the variant
    "open", the fenced writer does not close. Control: no such open."""
    cluster = start_cluster("--controllers", "1", "--balance-interval", "1h")
    network = Network(cluster)
    cluster.create_volume("db", "30GiB")
    cluster.wait_until_healthy()
    writer = start_python(WRITER_SOURCE, get_group_id("writer"))
    assert writer.stdout.readline().strip() == "ok"
    primary, (backup, lagging) = cluster.get_primary(), cluster.get_backups()
    cluster.stop_node(lagging)
    wait_until_out_of_sync(cluster, lagging)
    other_index = [cluster.get_primary("db", index) for index in range(3)].index(backup)
    writer.stdin.write(f"{other_index * (10 << 30)}\n")
    assert writer.stdout.readline().strip() == "ok"
    opener = start_python(OPENER_SOURCE)
    opener.stdout.readline()
    reader = Volume(timeout_s=20)
    assert reader.read_range(0, PAGE_SIZE) == ("ok", make_page("old"))
    time.sleep(1.5)  # The idle disks no longer change, so the copy is consistent.
    run_program("cp", "-a", cluster.get_data_directory(backup), cluster.root / "copy")
    pids = [cluster.get_pid(name) for name in (backup, primary)]
    # The second condition keeps the last log position of `backup` from the controller.
    add_packet_filter("replies", *network.match_packets(primary, "writer"),
                      *network.match_packets(backup, "controller-1"))
    writer.stdin.write("write\n")
    assert poll_until(lambda: reader.read_range(0, PAGE_SIZE) == ("ok", make_page("unanswered")),
                      interval_s=0.001)
    if not IS_CONTROL:
        opener.stdin.write("open\n")
        assert opener.wait(30) == -signal.SIGALRM
    opener.kill()
    writer.stdin.write("read\n")
    read_status = writer.stdout.readline().strip()
    signal_processes(pids, signal.SIGKILL)
    assert read_status.startswith("ok" if IS_CONTROL else "fenced"), read_status
    assert "opened" not in opener.stdout.read()
    cluster.kill_nodes([backup, primary])
    if variant == "closed":
        writer.stdin.write("close\n")
        assert writer.wait(30) == 0
    cluster.kill_node("controller-1")
    remove_packet_filter("replies")
    roll_back_disk(cluster, backup, cluster.root / "copy", is_in_place=True)
    for name in ("controller-1", backup, lagging):
        cluster.start_child_node(name)
    log_step("without the primary:", describe_page(reader.read_range(0, PAGE_SIZE)[1]))
    cluster.start_child_node(primary)
    cluster.wait_until_healthy()
    status, data = reader.read_range(0, PAGE_SIZE)
    check_outcome((status, data) == ("ok", make_page("unanswered")),
                  f"""expected the page 'unanswered', which the same handle has read; got
                  {describe_page(data)} ({status}) from a healthy cluster""")
