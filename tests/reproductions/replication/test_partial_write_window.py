"""Writes to parts of a damaged block (V5)."""

import os
import time

from testbed.client import Volume, write_in_parallel
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.conditions import wait_for_empty_logs
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.store_files import (
    TABLE_SIZE, corrupt_block, find_image, wait_for_checkpoint, write_file_range)
from testbed.timing import poll_until
from testbed.units import BLOCK_SIZE, CHUNK_SIZE, GIB, KIB, MIB


def test_partial_write_just_after_member_loss():
    """K183: a block is damaged on two members. The third is killed, and 512 bytes of that block are
    written 0.1 s later. It returns after a checkpoint. Control: the write is 2 s later."""
    cluster = start_cluster("--controllers", "1", "--log-size", "4MiB")
    cluster.restart_as_children()
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, block, sector = Volume(is_writer=True), os.urandom(BLOCK_SIZE), os.urandom(512)
    primary, (backup, intact) = cluster.get_primary(), cluster.get_backups()
    volume.write_checked(0, block)
    wait_for_checkpoint(cluster, 0, block)
    wait_for_empty_logs(cluster)
    for name in (primary, backup):
        corrupt_block(cluster, name, 0)
    cluster.kill_node(intact)
    time.sleep(2 if IS_CONTROL else 0.1)
    volume.set_timeout(2)
    log_step("the partial write gave", volume.write_range(BLOCK_SIZE - len(sector), sector)[:40])
    volume.set_timeout(10)
    write_in_parallel(volume, range(GIB, GIB + 8 * MIB, 256 * KIB), 256 * KIB, thread_count=1)
    cluster.start_child_node(intact)
    poll_until(cluster.is_healthy, 15)
    time.sleep(3)  # A write that has timed out continues.
    status, data = volume.read_range(0, BLOCK_SIZE)
    check_outcome(data == block[:-len(sector)] + sector,
                  f"expected both writes; got '{status[:90]}'. {cluster.get_status_text()}")


def test_partial_write_without_good_copy():
    """K183: 512 bytes are written into a block that is damaged on all members. After a checkpoint
    they are read, and exported with and without the log. Control: no damage."""
    cluster = start_cluster("--controllers", "1", "--log-size", "4MiB")
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, block, sector = Volume(is_writer=True), os.urandom(BLOCK_SIZE), os.urandom(512)
    volume.write_checked(0, block)
    wait_for_checkpoint(cluster, 0, block)
    primary = cluster.get_primary()
    for name in [] if IS_CONTROL else CHUNKSERVERS:
        corrupt_block(cluster, name, 0)
    volume.write_range(1000, sector)
    write_in_parallel(volume, range(GIB, GIB + 8 * MIB, 256 * KIB), 256 * KIB, thread_count=1)
    copies = [volume.read_range(1000, len(sector))[1]]
    cluster.stop_node(primary)
    directory = cluster.get_data_directory(primary)
    for output_directory in (cluster.root / "with-log", cluster.root / "without-log"):
        cluster.run("inspect", directory, "--export", output_directory, "--range", "0+1MiB",
                    check=False)
        with next(output_directory.iterdir()).open("rb") as export:
            copies.append(os.pread(export.fileno(), len(sector), 1000))
        (directory / "shard-0.log").unlink(missing_ok=True)
    matches = [copy == sector for copy in copies]
    check_outcome(all(matches), f"expected the write in a read and both exports; got {matches}")


def test_last_fragments_block_catch_up():
    """K289: a returning backup has the only bytes that are left of a block. The others have lost
    both of its slots, and have written the next block. Control: they have lost one slot."""
    cluster = start_cluster("--controllers", "1", "--log-size", "4MiB")
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, block = Volume(is_writer=True), os.urandom(BLOCK_SIZE)
    primary, (backup, lagging) = cluster.get_primary(), cluster.get_backups()

    def write_and_checkpoint(offset, data, names):
        volume.write_checked(offset, data)
        filler = write_in_parallel(volume, range(GIB, GIB + 8 * MIB, 256 * KIB), 256 * KIB, 1)
        wait_for_checkpoint(cluster, GIB + 2 * MIB, filler, names)

    def is_in_sync():
        return lagging in cluster.list_chunks()[0]["in_sync"]

    write_and_checkpoint(0, block, CHUNKSERVERS)
    for name in CHUNKSERVERS:
        corrupt_block(cluster, name, 0)
    write_and_checkpoint(0, os.urandom(512), CHUNKSERVERS)
    cluster.kill_node(lagging)
    for name in (primary, backup):
        for slot_offset in [0] if IS_CONTROL else [0, CHUNK_SIZE]:
            write_file_range(find_image(cluster, name), TABLE_SIZE + slot_offset, block)
    write_and_checkpoint(BLOCK_SIZE, block, [primary, backup])
    assert poll_until(lambda: not is_in_sync())
    cluster.start_child_node(lagging)
    has_rejoined = poll_until(is_in_sync, 12)
    volume.write_checked(0, block)
    assert poll_until(is_in_sync), "an overwrite of the block did not end the copy"
    check_outcome(has_rejoined, f"expected {lagging} in sync before the block was overwritten")
