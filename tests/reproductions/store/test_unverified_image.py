"""Reads of an image of version 1 before its first scrub (the fix of K292)."""

import ctypes
import struct
import time

import pytest

from testbed.client import Queue, Volume, make_page, write_and_close, write_pages
from testbed.cluster import CHUNKSERVERS
from testbed.conditions import wait_for_empty_logs
from testbed.fixtures import load_fixture
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.store_files import (TABLE_SIZE, compute_crc32c, find_image, read_file_range,
                                 write_file_range)
from testbed.timing import measure_call, poll_until
from testbed.units import BLOCK_SIZE, GIB, MIB

WRITTEN_OFFSETS = [*range(2 * MIB, 32 * MIB, 2 * MIB), *range(0, 20 * 128 * MIB, 128 * MIB)]

COMMON_PREFIX = b"old"  # Of the pages "old" and "older", so a write of it changes neither.


def load_old_cluster(scrub_rate="1MiB"):
    """The low scrub rate stands for a disk with many chunks."""
    return load_fixture("checkpointed-pages", "--log-size", "16MiB", "--scrub-rate", scrub_rate)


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


def forge_one_block_on_each_member(cluster):
    for name, offset in zip(CHUNKSERVERS, WRITTEN_OFFSETS[-3:]):
        forge_first_block(find_image(cluster, name), offset, make_page("older")[:BLOCK_SIZE])


def read_labels(offsets, volume_name="db"):
    """Return the label of each block, or the status of its read."""
    reader = Volume(volume_name, timeout_s=30)
    labels = {make_page(label)[:BLOCK_SIZE]: label for label in ("old", "older")}
    reads = [reader.read_range(offset, BLOCK_SIZE) for offset in offsets]
    return [labels[data] if status == "ok" else status for status, data in reads]


def test_snapshot_of_replaced_image_serves_stale_data():
    """K911: each member has another outdated block. Trigger: a snapshot keeps them, they are
    overwritten, and `volume verify` precedes the snapshot's reads. Control: none is outdated."""
    cluster = load_old_cluster("4KiB")
    offsets = WRITTEN_OFFSETS[-3:]
    if not IS_CONTROL:
        forge_one_block_on_each_member(cluster)
    start_upgraded_nodes(cluster)
    cluster.run("snapshot", "create", "db", "monday")
    write_and_close(dict.fromkeys(offsets, "new"))
    log_step(cluster.try_verify())
    labels = read_labels(offsets, "db@monday")
    check_outcome(labels == ["old"] * 3, f"expected no outdated block; got {labels}")
    cluster.verify_volume()


@pytest.mark.parametrize("variant", ["rebuilt", "lagging", "partial-write"])
def test_copy_of_replaced_image_outvotes_intact_member(variant):
    """K292: each member has another outdated block, and the last one stops after the upgrade.
    It then copies blocks from the primary, and `volume verify` runs. It copies the primary's
    outdated block if it is rebuilt, or if a part of that block was written. With `lagging`, only
    the next block was written. Control: no block is outdated."""
    cluster = load_old_cluster("4KiB")
    offsets = WRITTEN_OFFSETS[-3:]
    if not IS_CONTROL:
        forge_one_block_on_each_member(cluster)
    *sources, receiver = CHUNKSERVERS
    start_upgraded_nodes(cluster)
    cluster.stop_node(receiver)
    writer = Volume(is_writer=True, timeout_s=60)
    for offset in offsets[:2]:
        if variant == "partial-write":
            writer.write_checked(offset, COMMON_PREFIX)
        else:
            writer.write_checked(offset + BLOCK_SIZE, b"n" * BLOCK_SIZE)
    for _ in range(32):  # Forces a checkpoint despite the absent member.
        writer.write_checked(5 * GIB, b"y" * MIB)
    if variant == "rebuilt":
        cluster.replace_disk(receiver)
    cluster.start_child_node(receiver)
    assert poll_until(lambda: len(cluster.list_chunks()[0]["in_sync"]) == 3, 60)
    log_step(cluster.try_verify())
    labels = read_labels(offsets)
    # One member and its copy against the other member is a tie.
    expected = ["old"] * 3 if IS_CONTROL else ["corrupt data", "corrupt data", "old"]
    if variant == "lagging":
        # The outdated block of the copy's source is outvoted. Either one may be that source.
        expected[1] = "old"
        labels[:2] = sorted(labels[:2])
    check_outcome([label.partition(":")[0] for label in labels] == expected,
                  f"expected {expected}; got {labels}")
    write_pages(writer, dict.fromkeys(offsets, "old"))
    cluster.verify_volume()
    cluster.wait_until_healthy()
    cluster.stop_node(next(name for name in sources if name != cluster.get_primary()))
    assert read_labels(WRITTEN_OFFSETS) == ["old"] * len(WRITTEN_OFFSETS)


@pytest.mark.parametrize("volume_name", ["db", "copy"])
def test_dropped_write_of_block_with_own_crc(volume_name):
    """K880: three blocks of release 0.1.0 end with their own CRC32C, so all their versions match
    the table. Each member has dropped the last write of another one. The volume or its clone is
    read before the first scrub. Control: no write was dropped."""
    def make_block(label):
        body = make_page(label)[:BLOCK_SIZE - 4]
        return body + struct.pack("<I", compute_crc32c(body))

    cluster = load_old_cluster("4KiB")
    offsets = WRITTEN_OFFSETS[-3:]
    for name, dropped_offset in zip(CHUNKSERVERS, offsets):
        image = find_image(cluster, name)
        for offset in offsets:
            forge_first_block(image, offset, make_block("new"))
        if not IS_CONTROL:
            write_file_range(image, TABLE_SIZE + dropped_offset, make_block("old"))
    start_upgraded_nodes(cluster)
    if volume_name != "db":
        cluster.run("snapshot", "create", "db", "monday")
        cluster.run("volume", "clone", "db@monday", volume_name)
    reader = Volume(volume_name, timeout_s=30)
    reads = [reader.read_range(offset, BLOCK_SIZE) for offset in offsets]
    check_outcome(reads == [("ok", make_block("new"))] * 3,
                  f"expected no outdated block; got {[(r[0], r[1][:8]) for r in reads]}")


def forge_hole(path, offset):
    """Make the block at the start of a table span an unwritten one, with seq zero."""
    table_offset = offset // (2 * MIB) * BLOCK_SIZE
    sector = bytearray(read_file_range(path, table_offset, 512))
    sector[64] = 0
    struct.pack_into("<Q", sector, 128, 0)
    struct.pack_into("<I", sector, 256, 0)
    struct.pack_into("<I", sector, 0, compute_crc32c(sector[4:]))
    write_file_range(path, table_offset, sector)


def test_second_snapshot_keeps_outdated_hole():
    """K1010: each member has a hole where the others have a block. Two snapshots are taken, and
    `volume verify` runs. Trigger: a page of the same 2 MiB is written between the snapshots.
    Control: that page is in another 2 MiB."""
    cluster = load_old_cluster("4KiB")
    offsets = WRITTEN_OFFSETS[-3:]
    for name, offset in zip(CHUNKSERVERS, offsets):
        forge_hole(find_image(cluster, name), offset)
    start_upgraded_nodes(cluster)
    cluster.run("snapshot", "create", "db", "monday")
    write_and_close({offset + (3 if IS_CONTROL else 1) * MIB: "new" for offset in offsets})
    cluster.run("snapshot", "create", "db", "tuesday")
    wait_for_empty_logs(cluster)
    log_step(cluster.try_verify())
    reader = Volume("db@tuesday", timeout_s=30)
    reads = [reader.read_range(offset, BLOCK_SIZE) for offset in offsets]
    check_outcome(reads == [("ok", make_page("old")[:BLOCK_SIZE])] * 3,
                  f"expected no hole; got {[(r[0], r[1][:8]) for r in reads]}")


def restart_with_copy(cluster, name, writer, offset, data=b"n" * BLOCK_SIZE):
    """Node `name` misses a write at `offset`, and more records than the log retains."""
    cluster.stop_node(name)
    writer.write_checked(offset, data)
    for _ in range(32):
        writer.write_checked(5 * GIB, b"y" * MIB)
    cluster.start_child_node(name)
    assert poll_until(lambda: len(cluster.list_chunks()[0]["in_sync"]) == 3, 60)


def test_reads_of_upgraded_volume_wait_for_third_member():
    """K1011: no image is outdated. One backup catches up by a copy, and the other is killed once
    the cluster is healthy. Control: `volume verify` comes first."""
    cluster = load_old_cluster("4KiB")
    start_upgraded_nodes(cluster)
    if IS_CONTROL:
        cluster.verify_volume()
    restarted, killed = cluster.get_backups()
    restart_with_copy(cluster, restarted, Volume(is_writer=True, timeout_s=60), 6 * GIB)
    cluster.wait_until_healthy()
    cluster.kill_node(killed)
    labels = read_labels(WRITTEN_OFFSETS[-1:])
    check_outcome(labels == ["old"], f"expected a read from two members; got {labels}")


@pytest.mark.parametrize("variant", ["next-block", "partial-write"])
def test_two_copies_replace_both_intact_blocks(variant):
    """K1012: each member has another outdated block. Each backup in turn misses a write of the
    block after the primary's, or of a part of that block itself, and catches up by a copy. The
    first copy leaves the chunk damaged. Control: `volume verify` comes first."""
    cluster = load_old_cluster("4KiB")
    forge_one_block_on_each_member(cluster)
    start_upgraded_nodes(cluster)
    if IS_CONTROL:
        cluster.try_verify()
    offset = WRITTEN_OFFSETS[-3:][CHUNKSERVERS.index(cluster.get_primary())]
    writer = Volume(is_writer=True, timeout_s=60)
    first, second = cluster.get_backups()
    write = (offset + BLOCK_SIZE,) if variant == "next-block" else (offset, COMMON_PREFIX)
    restart_with_copy(cluster, first, writer, *write)
    assert IS_CONTROL or not cluster.is_healthy()
    restart_with_copy(cluster, second, writer, *write)
    labels = read_labels([offset])
    check_outcome(labels != ["older"], "expected no outdated block")


def test_two_drains_replace_both_intact_blocks():
    """K1012: each member has another outdated block, and both backups are drained in turn.
    Control: no block is outdated."""
    cluster = load_old_cluster("4KiB")
    if not IS_CONTROL:
        forge_one_block_on_each_member(cluster)
    start_upgraded_nodes(cluster)
    backups = cluster.get_backups()
    for name, rack in zip(backups, ("rack-4", "rack-5")):
        cluster.add_chunkserver(rack)
        cluster.run("node", "drain", name)
    labels = read_labels(WRITTEN_OFFSETS[-3:])
    check_outcome(labels == ["old"] * 3, f"expected no outdated block; got {labels}")


def test_image_that_previous_release_upgraded_serves_stale_data():
    """K1013: release 0.3.0 has upgraded the images, and no scrub is due. Each member has another
    outdated block with valid checksums, as after the upgrade of a replaced file. Control: none is
    outdated."""
    cluster = load_fixture("upgraded-pages", "--log-size", "16MiB", "--scrub-rate", "4KiB",
                           "--scrub-interval", "1000000h")
    if not IS_CONTROL:
        forge_one_block_on_each_member(cluster)
    start_upgraded_nodes(cluster)
    labels = read_labels(WRITTEN_OFFSETS[-3:])
    check_outcome(labels == ["old"] * 3, f"expected no outdated block; got {labels}")


def test_copy_by_previous_release_outvotes_intact_member():
    """K1013: release 0.3.0 has upgraded the images. Two members have one outdated block, as if one
    had copied it from the other's replaced file. Control: only one has it."""
    cluster = load_fixture("upgraded-pages", "--log-size", "16MiB", "--scrub-rate", "4KiB",
                           "--scrub-interval", "1000000h")
    offset = WRITTEN_OFFSETS[-1]
    for name in CHUNKSERVERS[:1 if IS_CONTROL else 2]:
        forge_first_block(find_image(cluster, name), offset, make_page("older")[:BLOCK_SIZE])
    start_upgraded_nodes(cluster)
    labels = read_labels([offset])
    assert not IS_CONTROL or labels == ["old"]
    check_outcome(labels != ["older"], "expected no outdated block")


def test_reads_of_uncompared_copy_wait_for_third_member():
    """K1011: no image is outdated. One backup lags, the other is killed, and the first catches up
    by a copy. Control: `volume verify` comes first."""
    cluster = load_old_cluster("4KiB")
    start_upgraded_nodes(cluster)
    if IS_CONTROL:
        cluster.verify_volume()
    lagging, intact = cluster.get_backups()
    writer = Volume(is_writer=True, timeout_s=60)
    cluster.stop_node(lagging)
    for _ in range(32):
        writer.write_checked(5 * GIB, b"y" * MIB)
    cluster.kill_node(intact)
    cluster.start_child_node(lagging)
    writer.write_checked(5 * GIB, b"z" * BLOCK_SIZE)
    status, _ = Volume(timeout_s=10).read_range(WRITTEN_OFFSETS[-1], BLOCK_SIZE)
    cluster.start_child_node(intact)
    assert read_labels(WRITTEN_OFFSETS[-1:]) == ["old"]
    check_outcome(status == "ok", f"expected a read from two members; got '{status}'")
