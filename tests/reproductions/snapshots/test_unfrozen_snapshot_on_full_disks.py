"""A snapshot whose cut cannot be checkpointed, because the disks have filled up."""

import threading
import time

from harness.command import CLEAT
from harness.tmpfs import shrink_to_used_size
from testbed.client import Volume, fill_range, make_page
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.conditions import wait_for_empty_logs
from testbed.disks import restart_on_disk
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import start_thread
from testbed.timing import poll_until
from testbed.units import MIB, PAGE_SIZE


def fill_disks_after_snapshot():
    cluster = start_cluster("--controllers", "1", "--network-threads", "0", "--log-size", "16MiB")
    mount_points = [restart_on_disk(cluster, name, 300) for name in CHUNKSERVERS]
    cluster.wait_for_second_boot("chunkserver")
    cluster.create_volume()
    cluster.wait_until_healthy()
    writer, stopping = Volume(is_writer=True, timeout_s=5), threading.Event()
    fill_range(writer, 8 * MIB, MIB)
    writer.write_checked(0, make_page("kept"))
    if IS_CONTROL:
        cluster.run("snapshot", "create", "db", "nightly")
    wait_for_empty_logs(cluster)

    def append_pages():
        offset = 8 * MIB
        while not stopping.wait(0.01):
            writer.write_range(offset := offset + PAGE_SIZE, make_page("commit"))

    start_thread(append_pages)
    time.sleep(0.1)
    if not IS_CONTROL:
        cluster.run("snapshot", "create", "db", "nightly")
    for mount_point in mount_points:
        shrink_to_used_size(mount_point)
    time.sleep(2)
    stopping.set()
    return cluster, writer


def test_export_hangs_on_full_disks():
    """K1061: a writer appends one page every 10 ms. A snapshot is taken, the disks fill up, and the
    snapshot is exported. Control: the snapshot precedes those writes, so it is checkpointed."""
    cluster, _ = fill_disks_after_snapshot()
    read_status = Volume("db@nightly").read_range(0, PAGE_SIZE)[0]
    export = cluster.spawn_process(CLEAT, "snapshot", "export", "db@nightly",
                                   cluster.root / "export")
    poll_until(lambda: export.poll() is not None, 90)
    check_outcome(export.poll() == 0,
                  f"""expected an export within 90 s, as a read gives '{read_status}'; got the
                  exit status {export.poll()}, and '{export.read_log()}'""")
