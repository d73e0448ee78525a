"""Reads of an image of version 1 before its first scrub (the fix of K292)."""

import ctypes
import struct
import time

from testbed.client import Queue, Volume, make_page
from testbed.cluster import CHUNKSERVERS
from testbed.fixtures import load_fixture
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.store_files import (TABLE_SIZE, compute_crc32c, find_image, read_file_range,
                                 write_file_range)
from testbed.timing import measure_call
from testbed.units import BLOCK_SIZE, MIB

WRITTEN_OFFSETS = [*range(2 * MIB, 32 * MIB, 2 * MIB), *range(0, 20 * 128 * MIB, 128 * MIB)]


def load_old_cluster():
    """The low scrub rate stands for a disk with many chunks."""
    return load_fixture("checkpointed-pages", "--log-size", "16MiB", "--scrub-rate", "1MiB")


def start_upgraded_nodes(cluster):
    for name in ("controller-1", *CHUNKSERVERS):
        cluster.start_child_node(name)
    cluster.wait_until_healthy()


def forge_first_block(path, offset, block):
    """Replace the block at the start of a table span, with valid checksums of image version 1."""
    table_offset = offset // (2 * MIB) * BLOCK_SIZE
    sector = bytearray(read_file_range(path, table_offset, 512))
    struct.pack_into("<I", sector, 256, compute_crc32c(block))
    struct.pack_into("<I", sector, 0, compute_crc32c(sector[4:]))
    write_file_range(path, table_offset, sector)
    write_file_range(path, TABLE_SIZE + offset, block)


def test_clone_of_replaced_image_serves_stale_data():
    """K911: as in the test of K292, each member has another outdated block before the upgrade.
    Trigger: the volume is cloned before its first scrub, and the clone is read. Control: the
    volume is read, and no clone exists."""
    offsets = [index * 128 * MIB for index in range(17, 20)]
    cluster = load_old_cluster()
    for name, offset in zip(CHUNKSERVERS, offsets):
        forge_first_block(find_image(cluster, name), offset, make_page("older")[:BLOCK_SIZE])
    start_upgraded_nodes(cluster)
    if not IS_CONTROL:
        cluster.run("snapshot", "create", "db", "monday")
        cluster.run("volume", "clone", "db@monday", "copy")
    reader = Volume("db" if IS_CONTROL else "copy", timeout_s=30)
    reads = [reader.read_range(offset, BLOCK_SIZE) for offset in offsets]
    check_outcome(reads == [("ok", make_page("old")[:BLOCK_SIZE])] * 3,
                  f"expected no outdated block; got {[(r[0], r[1][:8]) for r in reads]}")


def test_failed_scrub_ends_comparison_of_upgraded_image():
    """K913: as in the test of K292, each member has another outdated block. Trigger: `volume
    verify` precedes the reads. Control: it does not."""
    offsets = [index * 128 * MIB for index in range(17, 20)]
    cluster = load_old_cluster()
    for name, offset in zip(CHUNKSERVERS, offsets):
        forge_first_block(find_image(cluster, name), offset, make_page("older")[:BLOCK_SIZE])
    start_upgraded_nodes(cluster)
    if not IS_CONTROL:
        log_step(cluster.try_verify())
    reader = Volume(timeout_s=30)
    reads = [reader.read_range(offset, BLOCK_SIZE) for offset in offsets]
    check_outcome(reads == [("ok", make_page("old")[:BLOCK_SIZE])] * 3,
                  f"expected no outdated block; got {[(r[0], r[1][:8]) for r in reads]}")


def test_slow_backup_delays_reads_of_upgraded_image():
    """K912: one backup's disk takes 500 ms, and 18 blocks are read in parallel. Trigger: the
    chunk's first scrub after the upgrade has not ended. Control: `volume verify` has ended it."""
    cluster = load_old_cluster()
    start_upgraded_nodes(cluster)
    if IS_CONTROL:
        cluster.verify_volume()
    durations_s = []
    for index, name in enumerate(cluster.get_backups()):
        cluster.restart_as_children([name], {"injection.disk_latency": "500ms"})
        time.sleep(2)
        cluster.wait_until_healthy()
        reader, queue = Volume(timeout_s=60), Queue()
        offsets, buffer = WRITTEN_OFFSETS[index::2], ctypes.create_string_buffer(BLOCK_SIZE)
        for offset in offsets:
            assert reader.submit_read(queue, offset, buffer) == "ok"
        statuses, duration_s = measure_call(queue.collect_completions, len(offsets), 60)
        log_step(name, set(statuses), duration_s, cluster.get_epoch())
        durations_s.append(duration_s)
        cluster.restart_as_children([name], {"injection.disk_latency": "0ms"})
        time.sleep(2)
        cluster.wait_until_healthy()
    check_outcome(max(durations_s) < 2, f"expected the reads within 2 s; they took {durations_s}")
