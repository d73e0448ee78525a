"""Merges without the only member that has an acknowledged write, which counts as lost (M5)."""

import os
import signal
import time

import pytest

from harness.command import run_program
from testbed.client import Volume, describe_page, fill_range, make_page, write_in_parallel
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.conditions import wait_for_copy_start, wait_until_out_of_sync, wait_until_ready
from testbed.disks import roll_back_disk
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import pause_processes, signal_processes, start_python
from testbed.store_files import (
    corrupt_block, find_pattern, get_log_path, read_file_range, wait_for_checkpoint,
    write_file_range)
from testbed.timing import poll_until
from testbed.units import GIB, MIB, PAGE_SIZE

WRITER_SOURCE = """
import sys
from testbed.client import Volume, make_page
volume = Volume(is_writer=True)
for line in sys.stdin:
    print(volume.write_range(0, make_page(line.strip())))
"""
READ_TIMEOUT_S = 35


def write_label(writer, label):
    writer.stdin.write(label + "\n")
    status = writer.stdout.readline().strip()
    assert status == "ok", status


def flip_identity_bit(cluster, name):
    path = cluster.get_data_directory(name) / "identity"
    offset = 40  # Within the checksummed contents.
    write_file_range(path, offset, bytes([read_file_range(path, offset, 1)[0] ^ 1]))


@pytest.mark.parametrize("variant", ["stopped-member", "power-failure", "power-failure-in-place"])
def test_damaged_holder_ends_wait_beside_copy(variant):
    """K641: the primary and one backup acknowledge a write, and are killed with the writer. The
    backup starts on a copy of its directory from before that write, and one bit flips in the
    primary's identity file. With `stopped-member`, the third member was stopped before. With
    `power-failure`, it only lags by that write, and the controller is killed too. Control: no bit
    flips."""
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume()
    cluster.wait_until_healthy()
    writer = start_python(WRITER_SOURCE)
    write_label(writer, "old")
    holder, (rolled_back, lagging) = cluster.get_primary(), cluster.get_backups()
    names = [holder, rolled_back]
    if variant == "stopped-member":
        cluster.stop_node(lagging)
        wait_until_out_of_sync(cluster, lagging)
    else:
        names += [lagging, "controller-1"]
    pids = [cluster.get_pid(name) for name in names]
    time.sleep(1.5)  # The idle disks no longer change, so the copy is consistent.
    run_program("cp", "-a", cluster.get_data_directory(rolled_back), cluster.root / "copy")
    pause_processes(pids[2:3])
    write_label(writer, "acknowledged")
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        signal_processes([*pids, writer.pid], signal_number)
    cluster.kill_nodes(names)
    roll_back_disk(cluster, rolled_back, cluster.root / "copy", variant.endswith("in-place"))
    pattern = make_page("acknowledged")[:64]
    assert find_pattern(get_log_path(cluster, holder), pattern) is not None
    if not IS_CONTROL:
        flip_identity_bit(cluster, holder)
    for name in [*names[3:], *CHUNKSERVERS]:
        cluster.start_child_node(name)
    start_time = time.monotonic()
    status, data = Volume(timeout_s=READ_TIMEOUT_S).read_range(0, PAGE_SIZE)
    duration_s = time.monotonic() - start_time
    is_healthy = poll_until(cluster.is_healthy, 20 if status == "ok" else 0)
    log_step(cluster.get_status_text())
    is_copy_detected = "the data directory is a copy" in cluster.read_log(rolled_back)
    holders = [name for name in CHUNKSERVERS if any(
        find_pattern(path, pattern) is not None
        for path in cluster.get_data_directory(name).iterdir() if os.path.isfile(path))]
    check_outcome(status != "ok" or data == make_page("acknowledged"),
                  f"""expected the page 'acknowledged', or no answer until an operator accepts the
                  loss; got {describe_page(data)} ({status[:60]}) after {duration_s:.1f} s, with
                  is_copy_detected={is_copy_detected}, is_healthy={is_healthy}, and the write on
                  the disks of {holders}""")


@pytest.mark.parametrize("variant", ["copy", "in-place"])
def test_planned_removal_ends_wait_for_intact_holder(variant):
    """K640: `node remove` is moving the replica of a running node. That node and the primary
    acknowledge a write, by which the third member lags, and all processes are killed. The primary's
    disk is rolled back by that write. The leaving node starts last, on its intact disk. Control:
    the command is `node drain`."""
    cluster = start_cluster("--controllers", "1", "--chunkservers", "4", "--racks", "4")
    cluster.create_volume()
    cluster.wait_until_healthy()
    filler = Volume(is_writer=True)
    write_in_parallel(filler, range(GIB, GIB + 128 * MIB, 4 * MIB), 4 * MIB, thread_count=1)
    filler.close_volume()
    rolled_back, (leaving, lagging) = cluster.get_primary(), cluster.get_backups()
    (target,) = set(cluster.list_names("chunkserver")) - {rolled_back, leaving, lagging}
    cluster.stop_node(target)
    cluster.set_node_option(target, "copy_rate", "4MiB")
    cluster.start_node_and_wait_until_healthy(target)
    writer = start_python(WRITER_SOURCE)
    write_label(writer, "old")
    cluster.run("node", "drain" if IS_CONTROL else "remove", leaving, "--no-wait")
    wait_for_copy_start(cluster, target)
    time.sleep(2)
    assert cluster.get_primary() == rolled_back and leaving in cluster.list_chunks()[0]["in_sync"]
    log_step(cluster.get_status_text())
    names = [lagging, target, rolled_back, "controller-1", leaving]
    pids = [cluster.get_pid(name) for name in names]
    run_program("cp", "-a", cluster.get_data_directory(rolled_back), cluster.root / "copy")
    pause_processes(pids[:2])
    write_label(writer, "acknowledged")
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        signal_processes([*pids, writer.pid], signal_number)
    cluster.kill_nodes(names)
    roll_back_disk(cluster, rolled_back, cluster.root / "copy", variant == "in-place")
    for name in names[:-1]:
        cluster.start_child_node(name)
    status, data = Volume(timeout_s=READ_TIMEOUT_S).read_range(0, PAGE_SIZE)
    log_step("without the leaving node:", describe_page(data), status[:60],
             cluster.get_status_text())
    cluster.start_child_node(leaving)
    wait_until_ready(cluster, leaving)
    cluster.wait_until_healthy()
    status, data = Volume().read_range(0, PAGE_SIZE)
    check_outcome((status, data) == ("ok", make_page("acknowledged")),
                  f"""expected the page 'acknowledged', because only one copy was destroyed; got
                  {describe_page(data)} ({status}) from a healthy cluster in which all nodes run;
                  `volume verify` gives {cluster.try_verify()}""")


def test_planned_removal_gives_up_last_good_block():
    """K640: `node remove` is moving the replica of a running node. That node and the primary
    acknowledge a write while the third member and the move's target are stopped. The leaving node
    then reboots for 20 s, and the primary's block is damaged. Control: the command is `node
    drain`."""
    offset = 2 * GIB
    cluster = start_cluster("--controllers", "1", "--chunkservers", "4", "--racks", "4",
                            "--log-size", "16MiB")
    cluster.create_volume()
    cluster.wait_until_healthy()
    writer = Volume(is_writer=True)
    fill_range(writer, 96 * MIB, MIB)
    primary, (leaving, lagging) = cluster.get_primary(), cluster.get_backups()
    (target,) = set(cluster.list_names("chunkserver")) - {primary, leaving, lagging}
    cluster.stop_node(target)
    cluster.set_node_option(target, "copy_rate", "8MiB")
    cluster.start_node_and_wait_until_healthy(target)
    cluster.run("node", "drain" if IS_CONTROL else "remove", leaving, "--no-wait")
    wait_for_copy_start(cluster, target)
    cluster.stop_nodes([lagging, target])
    writer.write_checked(offset, make_page("acknowledged"))
    fill_range(writer, 32 * MIB, MIB)
    writer.close_volume()
    wait_for_checkpoint(cluster, offset, make_page("acknowledged"), [primary, leaving])
    assert cluster.get_primary() == primary
    cluster.kill_node(leaving)
    corrupt_block(cluster, primary, offset)
    cluster.set_node_option(target, "copy_rate", "512MiB")
    cluster.try_start_nodes([lagging, target])
    time.sleep(20)
    log_step(cluster.list_chunks()[0], cluster.get_status_text())
    cluster.start_child_node(leaving)
    poll_until(cluster.is_healthy, 40)
    status, data = Volume().read_range(offset, PAGE_SIZE)
    check_outcome((status, data) == ("ok", make_page("acknowledged")),
                  f"""expected the page 'acknowledged', because only one copy was damaged; got
                  '{status[:150]}'; the leaving node has
                  {len(list(cluster.get_data_directory(leaving).glob("*.image")))} images; status:
                  {cluster.get_status_text()}""")
