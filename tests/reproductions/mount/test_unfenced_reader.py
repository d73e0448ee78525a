"""A reader without a controller, through a forced recovery that loses only an overwrite."""

import os
import signal
import time

from testbed.cluster import get_group_id, start_cluster
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.network import add_packet_filter
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import get_output, start_thread
from testbed.timing import poll_until


def test_forced_recovery_fences_reader_without_controller():
    """K1023: a reader has read a synced overwrite, which a forced recovery then loses. Its link to
    the controller is down meanwhile. Control: the link is up."""
    cluster = start_cluster("--controllers", 1, "--lease-duration", "3s")
    create_file_system(cluster)
    group_id = get_group_id("reader")
    writer, mount = start_mount(cluster, "writer")
    write_and_sync(writer / "table", b"row 0")
    reader, _ = start_mount(cluster, "reader", "--read-only", launcher=[
        "setpriv", f"--regid={group_id}", "--clear-groups"])
    source, target = os.open(reader / "table", os.O_RDONLY), os.open(writer / "table", os.O_WRONLY)
    primary, (backup, survivor) = cluster.get_primary(), cluster.get_backups()
    survivor_pid = cluster.get_pid(survivor)
    if not IS_CONTROL:
        port = cluster.get_port("controller-1")
        add_packet_filter("link", f"meta skgid {group_id} tcp dport {port}")
    time.sleep(2)
    os.pwrite(target, b"row 1", 0)
    os.fsync(target)
    time.sleep(0.3)
    os.kill(survivor_pid, signal.SIGKILL)
    os.pwrite(target, b"row 2", 0)
    os.fdatasync(target)
    assert os.pread(source, 5, 0) == b"row 2"
    mount.kill()
    cluster.kill_nodes([primary, backup])
    for name in (primary, backup):
        cluster.replace_disk(name)
    cluster.try_start_nodes([primary, backup, survivor])
    assert poll_until(lambda: "force-recover" in cluster.get_status_text())
    log_step(get_output(cluster.run("volume", "force-recover", "db", "--accept-data-loss")))
    cluster.wait_until_healthy()
    cluster.restart_until_primary(primary)  # The only server that the reader knows.
    results = []

    def read_table():
        try:
            results.append(os.pread(source, 5, 0))
        except OSError as error:
            results.append(error.strerror)

    start_thread(read_table).join(15)
    check_outcome(results != [b"row 1"],
                  f"expected EIO or a wait after b'row 2', and got {results}")
