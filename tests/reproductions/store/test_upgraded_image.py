"""Images that an earlier release wrote."""

import struct
import time

from harness.command import run_program
from testbed.client import Volume, describe_page, make_page, write_pages
from testbed.cluster import CHUNKSERVERS
from testbed.conditions import wait_for_empty_logs, wait_until_ready
from testbed.fixtures import load_fixture
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.store_files import (TABLE_SIZE, compute_crc32c, corrupt_block, find_image,
                                 read_file_range, wait_for_checkpoint, write_file_range)
from testbed.timing import poll_until
from testbed.units import BLOCK_SIZE, GIB, MIB, PAGE_SIZE


def load_old_cluster():
    """make_checkpointed_pages.py describes the contents."""
    return load_fixture("checkpointed-pages", "--log-size", "16MiB", "--lease-duration", "3s")


def start_upgraded_nodes(cluster):
    for name in ("controller-1", *CHUNKSERVERS):
        cluster.start_child_node(name)


def test_image_from_before_upgrade_serves_stale_data():
    """K161: one image is restored from before the upgrade. The first write after the upgrade
    maps a new table page, which becomes the witness. Control: that write is an overwrite."""
    offsets = [index * 128 * MIB for index in range(20)]
    cluster = load_old_cluster()
    for name in CHUNKSERVERS:
        run_program("cp", "--sparse=always", find_image(cluster, name), cluster.root / name)
    start_upgraded_nodes(cluster)
    cluster.wait_until_healthy()
    writer = Volume(is_writer=True)
    write_pages(writer, {PAGE_SIZE if IS_CONTROL else 5 * GIB: "first"})
    expected = {}
    for round_index in range(290):  # Each round is one checkpoint.
        time.sleep(0.25)
        labels = {offset: f"round {round_index}" for index, offset in enumerate(offsets)
                  if round_index < 250 + 2 * index}
        write_pages(writer, labels)
        expected |= labels
    wait_for_empty_logs(cluster)
    rolled_back = cluster.list_chunks()[0]["replicas"][0]
    cluster.stop_node(rolled_back)
    run_program("cp", "--sparse=always", cluster.root / rolled_back,
                find_image(cluster, rolled_back))
    cluster.start_child_node(rolled_back)
    wait_until_ready(cluster, rolled_back)
    cluster.wait_until_healthy()
    if (primary := cluster.get_primary()) != rolled_back:
        cluster.stop_node(primary)  # The first member succeeds it.
    stale_pages = {}
    for offset, label in expected.items():
        status, data = writer.read_range(offset, PAGE_SIZE)
        assert status == "ok", status
        if data != make_page(label):
            stale_pages[label] = describe_page(data)
    check_outcome(not stale_pages, f"expected no stale page; got these by label: {stale_pages}")


def test_upgrade_forgets_known_damage():
    """K201: a block is damaged on all replicas of release 0.1.0, which stores no list of the damage
    that it has found. Control: the block is read after the upgrade."""
    cluster = load_old_cluster()
    for name in CHUNKSERVERS:
        corrupt_block(cluster, name, 0)
    start_upgraded_nodes(cluster)
    cluster.wait_for_second_boot()
    if IS_CONTROL:
        Volume(timeout_s=10).read_range(0, PAGE_SIZE)
    check_outcome(poll_until(lambda: "1 damaged" in cluster.get_status_text(), 30),
                  f"expected the status to report the damage; got {cluster.get_status_text()}")


def test_image_of_other_member_serves_stale_data():
    """K292: images of release 0.1.0 share an ID. A member that caught up in one checkpoint gets an
    outdated image of another member. Control: it keeps its own image."""
    offsets = range(0, 32 * MIB, 2 * MIB)
    cluster = load_old_cluster()
    for name in CHUNKSERVERS:
        cluster.set_node_option(name, "log_size", "32MiB")
    start_upgraded_nodes(cluster)
    cluster.wait_until_healthy()
    writer = Volume(is_writer=True, timeout_s=60)
    target, *other_members = CHUNKSERVERS
    cluster.stop_node(target)
    saved_image = cluster.root / "saved-image"
    for label in ("old", "new"):
        write_pages(writer, dict.fromkeys(offsets, label))
        for _ in range(64):  # Forces a checkpoint despite the absent member.
            writer.write_checked(GIB, b"y" * MIB)
        for offset in offsets:
            wait_for_checkpoint(cluster, offset, make_page(label), other_members)
        if label == "old":
            run_program("cp", "--sparse=always", find_image(cluster, other_members[0]), saved_image)
    cluster.start_child_node(target)
    for offset in offsets:
        wait_for_checkpoint(cluster, offset, make_page("new"))
    cluster.wait_until_healthy()
    cluster.stop_node(target)
    if not IS_CONTROL:
        run_program("cp", "--sparse=always", saved_image, find_image(cluster, target))
    cluster.start_child_node(target)
    for name in other_members * 5:
        cluster.wait_until_healthy()
        if cluster.get_primary() != target:
            cluster.restart_as_children([name])
    reads = [writer.read_range(offset, PAGE_SIZE) for offset in offsets]
    stale_count = reads.count(("ok", make_page("old")))
    check_outcome(stale_count == 0, f"expected no stale page; got {stale_count} of {len(reads)}")
    assert reads.count(("ok", make_page("new"))) == len(reads)


def forge_first_block(path, offset, block):
    """Replace the block at the start of a table span, with valid checksums of image version 1."""
    table_offset = offset // (2 * MIB) * BLOCK_SIZE
    sector = bytearray(read_file_range(path, table_offset, 512))
    old_crc = compute_crc32c(read_file_range(path, TABLE_SIZE + offset, BLOCK_SIZE))
    assert struct.unpack_from("<I", sector, 256) == (old_crc,)
    struct.pack_into("<I", sector, 256, compute_crc32c(block))
    struct.pack_into("<I", sector, 0, compute_crc32c(sector[4:]))
    write_file_range(path, table_offset, sector)
    write_file_range(path, TABLE_SIZE + offset, block)


def test_image_replaced_before_upgrade_serves_stale_data():
    """K292: before the upgrade, each member gets another outdated block, as from another member's
    image. Control: no block is replaced."""
    offsets = [index * 128 * MIB for index in range(1, 4)]
    cluster = load_old_cluster()
    expected = []
    for name, offset in zip(CHUNKSERVERS, offsets):
        expected.append(read_file_range(find_image(cluster, name), TABLE_SIZE + offset, BLOCK_SIZE))
        if not IS_CONTROL:
            forge_first_block(find_image(cluster, name), offset, make_page("older")[:BLOCK_SIZE])
    start_upgraded_nodes(cluster)
    reader = Volume(timeout_s=60)
    reads = [reader.read_range(offset, BLOCK_SIZE) for offset in offsets]
    check_outcome(reads == [("ok", block) for block in expected],
                  f"expected no outdated block; got {[(r[0], r[1][:8]) for r in reads]}")
