"""Stale copies, partial replicas and unconfirmed replicas."""

import shutil
import time

import pytest

from harness.command import run_program
from testbed.client import Volume, describe_page, make_page, write_pages
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.conditions import wait_for_copy_start, wait_for_idle_disks, wait_until_out_of_sync
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import get_output, start_python
from testbed.store_files import read_file_range, write_file_range
from testbed.timing import measure_call, poll_until
from testbed.units import KIB, MIB, PAGE_SIZE, STALL_BOUND_S

IDLE_WRITER_SOURCE = """
import sys
from testbed.client import Volume, make_page
volume = Volume(is_writer=True)
print(volume.write_range(0, make_page("first")))
sys.stdin.readline()
"""


def test_stale_copies_with_damaged_identity_hide_write():
    """K652: two nodes restart in turn on stale copies of their disks, each with a flipped bit in
    its identity file. Each must be refused until its real disk is back. They then acknowledge a
    write while the third is stopped, and restart. Control: no bit flips."""
    cluster = start_cluster("--controllers", "1", "--log-size", "16MiB", "--lease-duration", "3s")
    *names, lagging = CHUNKSERVERS
    cluster.create_volume()

    def swap_directory(name, old_suffix, new_suffix):
        cluster.get_data_directory(name).rename(cluster.root / f"{name}.{old_suffix}")
        (cluster.root / f"{name}.{new_suffix}").rename(cluster.get_data_directory(name))

    for name in names:
        cluster.stop_node(name)
        run_program("cp", "-a", cluster.get_data_directory(name), cluster.root / f"{name}.stale")
        cluster.start_node_and_wait_until_healthy(name)
    writer = Volume(is_writer=True)
    write_pages(writer, {0: "old"})
    for name in names:
        cluster.stop_node(name)
        wait_until_out_of_sync(cluster, name)
        swap_directory(name, "real", "stale")
        if not IS_CONTROL:
            path = cluster.get_data_directory(name) / "identity"
            write_file_range(path, 40, bytes([read_file_range(path, 40, 1)[0] ^ 1]))
        cluster.start_child_node(name)
        cluster.wait_until_refused(name)
        cluster.stop_node(name)
        swap_directory(name, "stale", "real")
        cluster.start_node_and_wait_until_healthy(name)
    cluster.stop_node(lagging)
    write_pages(writer, {0: "acknowledged"})
    writer.close_volume()
    cluster.stop_nodes(names)
    for name in CHUNKSERVERS:
        cluster.start_child_node(name)
    status, data = Volume(timeout_s=30).read_range(0, PAGE_SIZE)
    check_outcome((status, data) == ("ok", make_page("acknowledged")),
                  f"""expected the page 'acknowledged'; got {describe_page(data)} ({status[:80]});
                  status: {cluster.get_status_text()}""")


def test_forced_recovery_from_partial_replica_tears_write():
    """K689: a lagging member is copying blocks when all members crash, and the other two lose their
    disks. The operator forces the recovery. Control: the lagging member has not begun its copy."""
    write_size, write_count, first_offset = 4 * MIB, 40, 3 * MIB + 16 * KIB
    cluster = start_cluster("--controllers", "1", "--lease-duration", "3s")
    cluster.create_volume()
    cluster.wait_until_healthy()
    primary, (lagging, backup) = cluster.get_primary(), cluster.get_backups()
    cluster.kill_node(lagging)
    writer = Volume(is_writer=True)
    for index in range(write_count):
        writer.write_checked(first_offset + index * write_size, bytes([index + 1]) * write_size)
    writer.close_volume()
    wait_for_idle_disks(cluster)
    if not IS_CONTROL:
        cluster.set_node_option(lagging, "copy_rate", "8MiB")
        cluster.try_start_node(lagging)
        wait_for_copy_start(cluster, lagging)
        time.sleep(2)
    cluster.kill_nodes(CHUNKSERVERS)
    for name in (primary, backup):
        cluster.replace_disk(name)
    cluster.set_node_option(lagging, "copy_rate", "512MiB")
    cluster.try_start_nodes(CHUNKSERVERS)
    assert poll_until(lambda: "force-recover" in cluster.get_status_text())
    command = ["volume", "force-recover", "db", "--accept-data-loss"]
    recovery = cluster.run(*command, check=False)
    log_step(get_output(recovery))
    accepts_torn_write = "--accept-torn-writes" in recovery.stderr and not IS_CONTROL
    if accepts_torn_write:
        assert recovery.returncode == 1 and "force-recover" in cluster.get_status_text()
        cluster.run(*command, "--accept-torn-writes")
    cluster.wait_until_healthy()
    reader, new_byte_counts = Volume(), []
    for index in range(write_count):
        status, data = reader.read_range(first_offset + index * write_size, write_size)
        assert status == "ok", status
        new_byte_counts.append(data.count(index + 1))
        assert new_byte_counts[-1] + data.count(0) == write_size, f"write {index} has other bytes"
    torn_counts = [count for count in new_byte_counts if 0 < count < write_size]
    if accepts_torn_write:
        # The copy proceeds by offset, so it has kept a prefix of the writes' bytes.
        assert new_byte_counts[0] > 0 and len(torn_counts) <= 1, new_byte_counts
        assert new_byte_counts == sorted(new_byte_counts, reverse=True), new_byte_counts
        cluster.verify_volume()
        return
    check_outcome(not torn_counts,
                  f"""expected each write of {write_size} bytes to be whole or absent; got
                  {new_byte_counts.count(write_size)} whole ones, and torn ones with {torn_counts}
                  new bytes; `volume verify` gives {cluster.try_verify()}""")


@pytest.mark.parametrize("variant", ["copy", "dead-writer"])
def test_healthy_status_precedes_confirmation(variant):
    """K648: a backup is killed and restarts. As soon as the status is healthy, the primary is
    killed. With `copy`, the backup starts on a complete copy of its directory, and the writer runs.
    With `dead-writer`, no disk changes, and the writer was killed earlier. Control: the primary is
    killed 2 s after the first healthy status."""
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume()
    cluster.restart_as_children()
    writer = start_python(IDLE_WRITER_SOURCE)
    assert writer.stdout.readline().strip() == "ok"
    if variant == "dead-writer":
        writer.kill()
    reader = Volume(timeout_s=30)
    for trial_count in range(1, 6):
        primary, (name, _) = cluster.get_primary(), cluster.get_backups()
        cluster.kill_node(name)
        wait_until_out_of_sync(cluster, name)
        if variant == "copy":
            directory = cluster.get_data_directory(name)
            run_program("cp", "-a", directory, cluster.root / "copy")
            shutil.rmtree(directory)
            (cluster.root / "copy").rename(directory)
        cluster.start_child_node(name)
        assert poll_until(cluster.is_healthy, interval_s=0)
        time.sleep(2 if IS_CONTROL else 0)
        cluster.kill_node(primary)
        (status, _), duration_s = measure_call(reader.read_range, 0, PAGE_SIZE)
        check_outcome(status == "ok" and duration_s <= STALL_BOUND_S,
                      f"""expected a read within {STALL_BOUND_S} s of one failure in a healthy
                      cluster; got '{status[:60]}' after {duration_s:.1f} s in trial {trial_count};
                      status: {cluster.get_status_text()}""")
        cluster.start_child_node(primary)
        cluster.wait_until_healthy()
        time.sleep(2)
