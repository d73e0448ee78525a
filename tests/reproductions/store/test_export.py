"""`cleat inspect --export` of the replicas that a forced recovery gives up."""

import os
import time

from testbed.client import Volume, make_page, write_pages
from testbed.cluster import start_cluster
from testbed.conditions import wait_for_idle_disks
from testbed.disks import roll_back_disk, save_disk
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import get_output
from testbed.store_files import corrupt_block, wait_for_checkpoint
from testbed.timing import poll_until
from testbed.units import BLOCK_SIZE, GIB, MIB, PAGE_SIZE


def check_export_after_refusal(cluster, name):
    """Step 3 of the runbook's forced recovery, for the page at offset GIB on the node `name`."""
    def get_refusal():
        return get_output(cluster.run("volume", "force-recover", "db", check=False))

    assert IS_CONTROL or poll_until(lambda: f"--discard-replicas-on {name}" in get_refusal()), (
        get_refusal())
    log_step(get_refusal())
    cluster.stop_node(name)
    output_directory = cluster.root / "export"
    result = cluster.run("inspect", cluster.get_data_directory(name), "--export", output_directory,
                         check=False)
    pages = [os.pread(os.open(path, os.O_RDONLY), PAGE_SIZE, GIB)
             for path in output_directory.glob("*")]
    check_outcome(pages == [make_page("last-copy")],
                  f"expected an export with the acknowledged page; got {len(pages)} files and"
                  f" {result.stderr}")


def test_export_omits_partial_replica():
    """K216: a partial replica has the last copy of a write, so `force-recover` says to export it.
    Control: it has finished its copy."""
    cluster = start_cluster()
    cluster.create_volume()
    cluster.wait_until_healthy()
    rolled_back = cluster.get_primary()
    lagging, wiped = cluster.get_backups()
    cluster.kill_node(lagging)
    writer = Volume(is_writer=True)
    for index in range(40):
        writer.write_checked(index * 4 * MIB, bytes([index + 1]) * 4 * MIB)
    wait_for_idle_disks(cluster)
    cluster.kill_node(rolled_back)
    cluster.set_node_option(lagging, "injection.disk_latency", "0ms" if IS_CONTROL else "100ms")
    cluster.try_start_node(lagging)
    write_pages(writer, {GIB: "last-copy"})
    time.sleep(5 if IS_CONTROL else 0)
    cluster.kill_nodes([wiped, lagging])
    writer.close_volume()
    cluster.set_node_option(lagging, "injection.disk_latency", "0ms")
    copy_path = save_disk(cluster, rolled_back)
    cluster.kill_node(rolled_back)
    cluster.replace_disk(wiped)
    roll_back_disk(cluster, rolled_back, copy_path)
    cluster.try_start_nodes([lagging, wiped, rolled_back])
    check_export_after_refusal(cluster, lagging)


def test_export_omits_images_of_damaged_store():
    """K216: the last copy of a write is in an intact image whose log is truncated, so
    `force-recover` says to export it. Control: the log is intact."""
    cluster = start_cluster("--log-size", "16MiB")
    cluster.create_volume()
    cluster.wait_until_healthy()
    damaged, wiped, lagging = cluster.list_names("chunkserver")
    cluster.kill_node(lagging)
    writer = Volume(is_writer=True)
    write_pages(writer, {GIB: "last-copy"})
    for index in range(64):  # Wraps the log, so the page is in the image.
        writer.write_checked(index * MIB, os.urandom(MIB))
    writer.close_volume()
    cluster.kill_nodes([damaged, wiped])
    cluster.replace_disk(wiped)
    for path in [] if IS_CONTROL else cluster.get_data_directory(damaged).glob("*.log"):
        os.truncate(path, MIB)
    cluster.try_start_nodes([damaged, wiped, lagging])
    check_export_after_refusal(cluster, damaged)


def test_export_omits_logged_partial_write():
    """K286: 512 bytes are written into a damaged block while a member is down, so the record stays
    in the log. The primary is killed and exported. Control: no damage."""
    cluster = start_cluster("--controllers", "1", "--log-size", "4MiB", "--balance-interval", "1h")
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, block, sector = Volume(is_writer=True), os.urandom(BLOCK_SIZE), os.urandom(512)
    volume.write_checked(0, block)
    wait_for_checkpoint(cluster, 0, block)
    primary = cluster.get_primary()
    cluster.kill_node(cluster.get_backups()[0])
    if not IS_CONTROL:
        corrupt_block(cluster, primary, 0)
    volume.write_checked(1024, sector)
    cluster.kill_node(primary)
    output_directory = cluster.root / "export"
    result = cluster.run("inspect", cluster.get_data_directory(primary), "--export",
                         output_directory, "--range", "0+1MiB", check=False)
    with next(output_directory.iterdir()).open("rb") as export:
        check_outcome(os.pread(export.fileno(), len(sector), 1024) == sector,
                      f"expected the write in the export; got {get_output(result)}")
