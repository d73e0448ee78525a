"""Images with read errors, lost writes or damaged blocks."""

import contextlib
import os
import shutil
import signal
import struct
import time

import pytest

from harness.command import run_program
from testbed.client import Queue, Volume, make_page, write_and_close, write_in_parallel, write_pages
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.conditions import wait_for_empty_logs, wait_for_idle_disks, wait_until_ready
from testbed.disks import FaultyDisk
from testbed.metadata import back_up_metadata, restore_metadata
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.store_files import (
    TABLE_SIZE, compute_crc32c, corrupt_block, find_image, find_pattern, flip_bit, get_log_path,
    read_file_range, wait_for_checkpoint, write_file_range)
from testbed.timing import poll_until
from testbed.units import BLOCK_SIZE, CHUNK_SIZE, GIB, KIB, MIB


def test_transient_read_errors_destroy_data():
    """K42: with no table page cached, one disk at a time fails its reads for 1 s, during which the
    client writes. Control: no read fails."""
    cluster = start_cluster("--controllers", "1")
    disks = [FaultyDisk(cluster, name) for name in CHUNKSERVERS]
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, expected = Volume(is_writer=True, timeout_s=15), os.urandom(2 * MIB)
    volume.write_checked(0, expected)
    wait_for_empty_logs(cluster)
    for name, disk in zip(CHUNKSERVERS, disks):
        cluster.restart_nodes([name])
        with contextlib.nullcontext() if IS_CONTROL else disk.fail_reads():
            volume.write_checked(0, expected[:BLOCK_SIZE])
            time.sleep(1)
        time.sleep(12)  # Longer than every periodic check of a chunkserver's files.
        log_step(name, cluster.get_status_text(), cluster.get_log_tail(name))
        cluster.wait_until_healthy()
    status, data = volume.read_range(MIB, BLOCK_SIZE)
    if status != "ok":
        for name in CHUNKSERVERS:
            cluster.stop_node(name)
            cluster.try_start_node(name)
        time.sleep(3)
        log_step(cluster.try_verify())
        status, data = volume.read_range(MIB, BLOCK_SIZE)
    check_outcome(
        status == "ok" and data == expected[MIB:MIB + BLOCK_SIZE],
        f"expected the acknowledged bytes at offset 1 MiB; got '{status}', also after restarts"
        " and `volume verify`",
    )


def test_replaced_image_is_not_noticed():
    """K44: under a running node, its image is replaced with an identical copy, as rsync does. The
    data is overwritten, and the node restarts. Control: the image is deleted."""
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, old_data, expected = Volume(is_writer=True), os.urandom(MIB), os.urandom(MIB)
    volume.write_checked(0, old_data)
    wait_for_checkpoint(cluster, 0, old_data)
    wait_for_empty_logs(cluster)
    name = cluster.get_primary()
    image = find_image(cluster, name)
    if IS_CONTROL:
        image.unlink()
    else:
        run_program("cp", "-a", image, cluster.root / "copy")
        (cluster.root / "copy").rename(image)
    time.sleep(15)
    volume.write_checked(0, expected)
    wait_for_idle_disks(cluster)
    cluster.restart_nodes([name])
    cluster.restart_until_primary(name)
    status, data = volume.read_range(0, MIB)
    check_outcome(
        data == expected,
        f"expected the acknowledged write; got '{status}' with the previous"
        f" data={data == old_data}",
    )


def test_lost_table_write_reads_zeros():
    """K45: one table sector of the primary's image returns to its previous contents. A drain then
    copies that replica, and `volume verify` runs. Control: the sector stays."""
    cluster = start_cluster(
        "--controllers", "1", "--chunkservers", "4", "--racks", "4", "--cache-size", "1MiB"
    )
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, expected = Volume(is_writer=True), os.urandom(16 * KIB)
    first_page = os.urandom(16 * KIB)
    volume.write_checked(0, first_page)
    wait_for_checkpoint(cluster, 0, first_page)
    wait_for_empty_logs(cluster)
    primary = cluster.get_primary()
    old_sector = read_file_range(find_image(cluster, primary), 0, 512)
    volume.write_checked(16 * KIB, expected)
    wait_for_checkpoint(cluster, 16 * KIB, expected)
    wait_for_empty_logs(cluster)
    if not IS_CONTROL:
        write_file_range(find_image(cluster, primary), 0, old_sector)
    for index in range(600):  # Evicts the table page from the cache.
        volume.write_checked(GIB + index * 2 * MIB, expected[:BLOCK_SIZE])
    wait_for_empty_logs(cluster)

    def describe_read():
        status, data = volume.read_range(16 * KIB, 16 * KIB)
        return (
            status
            if status != "ok"
            else "the data" if data == expected else "zeros" if not any(data) else "other bytes"
        )

    first_read = describe_read()
    drained_name = cluster.get_backups()[0]
    cluster.run("node", "drain", drained_name)
    assert poll_until(
        lambda: drained_name not in cluster.list_chunks()[0]["replicas"]
    ), "the drain did not finish"
    cluster.wait_until_healthy()
    log_step(cluster.try_verify(), cluster.try_verify())
    cluster.stop_node(primary)
    last_read = describe_read()
    summary = (
        f"expected the data or an error; got {first_read}, and after a drain, `volume verify` and"
        f" the stop of the faulty node, {last_read}"
    )
    check_outcome(first_read not in ("zeros", "other bytes") and last_read == "the data", summary)


def make_sealed_page():
    body = os.urandom(BLOCK_SIZE - 4)
    return body + (os.urandom(4) if IS_CONTROL else struct.pack("<I", compute_crc32c(body)))


def test_misdirected_block_passes_checksums():
    """K46: pages that end with their own CRC32C all have the same CRC32C. One block of the
    primary's image gets another page, and one its previous version. Control: random trailers."""
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, old_page, pages = (
        Volume(is_writer=True), make_sealed_page(), [make_sealed_page() for _ in range(3)],
    )
    for data in (old_page, b"".join(pages)):
        volume.write_checked(0, data)
        wait_for_checkpoint(cluster, 0, data)
        wait_for_empty_logs(cluster)
    image = find_image(cluster, cluster.get_primary())
    assert (
        read_file_range(image, TABLE_SIZE, BLOCK_SIZE) == pages[0]
    ), "the write was not checkpointed"
    write_file_range(image, TABLE_SIZE, old_page + pages[2])
    exit_code, output = cluster.try_verify()
    reads = [volume.read_range(index * BLOCK_SIZE, BLOCK_SIZE) for index in range(2)]
    wrong_count = sum(status == "ok" and data != page for (status, data), page in zip(reads, pages))
    summary = (
        f"expected 0 wrong reads and a finding of `volume verify`; got {wrong_count} wrong reads of"
        f" 2, and exit code {exit_code}: {output[:120]}"
    )
    check_outcome(wrong_count == 0, summary)


def test_damaged_block_prevents_rebuild():
    """K47: one block has no good copy, and a member is lost and removed. Control: one copy of the
    block is intact."""
    damaged_offset = 8 * MIB
    cluster = start_cluster(
        "--network-threads", "0", "--chunkservers", "4", "--racks", "4", "--balance-interval", "1h"
    )
    cluster.create_volume()
    writer = Volume(is_writer=True)
    data = write_in_parallel(writer, range(0, 32 * MIB, MIB), MIB)
    wait_for_checkpoint(cluster, damaged_offset, data)
    wait_for_empty_logs(cluster)
    primary, (survivor, lost) = cluster.get_primary(), cluster.get_backups()
    for name in [primary] if IS_CONTROL else [primary, survivor]:
        corrupt_block(cluster, name, damaged_offset)
    cluster.kill_node(lost)
    cluster.run("node", "remove", lost, "--no-wait")
    is_rebuilt = poll_until(lambda: lost not in cluster.list_chunks()[0]["replicas"], 40, 1)
    first_epoch, status = cluster.get_epoch(), writer.read_range(damaged_offset, 4096)[0]
    summary = (
        "expected a third replica, and an answer to a read of the block; got"
        f" is_rebuilt={is_rebuilt}, '{status[:80]}', {cluster.get_epoch() - first_epoch} new epochs"
        " during that read, and damaged_chunk_count"
        f" {cluster.get_status_field('damaged_chunk_count')}"
    )
    check_outcome(is_rebuilt and not status.startswith("timeout"), summary)


@pytest.mark.parametrize("variant", ["forced", "lagging"])
def test_one_bad_block_blocks_forced_recovery(variant):
    """K47: one bit of the last current image is flipped. Both other disks are lost, or one is lost
    and one has missed the writes. Control: no bit flips."""
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume()
    cluster.wait_until_healthy()
    survivor, second, third = CHUNKSERVERS
    volume, expected = Volume(is_writer=True), os.urandom(MIB)
    if variant == "lagging":
        cluster.stop_node(third)
    for index in range(64):
        volume.write_checked(index * MIB, expected)
    wait_for_checkpoint(cluster, 10 * MIB, expected, [survivor])
    wait_for_idle_disks(cluster)
    for name in CHUNKSERVERS:
        cluster.stop_node(name)
    for name in [second] if variant == "lagging" else [second, third]:
        cluster.replace_disk(name)
    if not IS_CONTROL:
        write_file_range(
            find_image(cluster, survivor), TABLE_SIZE + 10 * MIB, bytes([expected[0] ^ 1])
        )
    cluster.try_start_nodes(CHUNKSERVERS)
    time.sleep(3)
    if variant != "lagging":
        log_step(cluster.run("volume", "force-recover", "db", "--accept-data-loss").stdout)
    time.sleep(10)
    status, data = Volume(timeout_s=50).read_range(0, MIB)
    log_step(cluster.get_status_text(), cluster.get_log_tail(survivor))
    check_outcome(
        status == "ok" and data == expected,
        f"expected the intact first MiB; got '{status[:70]}' after 60 s, in epoch"
        f" {cluster.get_epoch()}",
    )


def test_forced_recovery_hangs_on_one_bad_block():
    """K47: two disks are lost, and one block of the third replica is damaged. The writer must be
    able to overwrite it. Control: no block is damaged."""
    step_size, step_count = 4 * MIB, 32
    cluster = start_cluster()
    cluster.create_volume()
    writer = Volume(is_writer=True)
    write_pages(writer, {GIB: "cold-page"})
    # More than the log holds, so that the first block is in the image.
    for index in range(step_count):
        writer.write_checked(index * step_size, bytes([index + 1]) * step_size)
    writer.close_volume()
    cluster.verify_volume()
    survivor, *lost_names = names = cluster.list_chunks()[0]["replicas"]
    cluster.kill_nodes(names)
    for name in lost_names:
        cluster.replace_disk(name)
    if not IS_CONTROL:
        flip_bit(find_image(cluster, survivor), make_page("cold-page")[:64])
    cluster.try_start_nodes(names)
    cluster.run("volume", "force-recover", "db", "--accept-data-loss")
    status, data = Volume(timeout_s=45).read_range(0, step_size)
    check_outcome(
        data == bytes([1]) * step_size,
        "expected the intact bytes at offset 0 within 45 s of the recovery; the read gave"
        f" {status[:80]}",
    )
    write_and_close({GIB: "overwritten"})
    cluster.wait_until_healthy()


def test_handover_forgets_damaged_chunk():
    """K48: a chunk is reported as damaged, and its primary restarts. Control: a backup restarts."""
    cluster = start_cluster("--network-threads", "0")
    cluster.create_volume()
    writer = Volume(is_writer=True)
    wait_for_checkpoint(cluster, 0, write_in_parallel(writer, [0], MIB))
    wait_for_empty_logs(cluster)
    for name in cluster.list_names("chunkserver"):
        corrupt_block(cluster, name, 0)
    assert writer.read_range(0, 4096)[0].startswith("corrupt")
    assert poll_until(lambda: cluster.get_status_field("damaged_chunk_count") == 1)
    name = cluster.get_backups()[0] if IS_CONTROL else cluster.get_primary()
    cluster.stop_node(name)
    cluster.try_start_node(name)
    time.sleep(10)
    status = cluster.query_json("status")
    summary = (
        f"expected damaged_chunk_count 1; got {status['damaged_chunk_count']} and"
        f" healthy={status['healthy']}, and a read then gave '{writer.read_range(0, 4096)[0]}'"
    )
    check_outcome(status["damaged_chunk_count"] == 1, summary)


def test_scrubs_restart_with_each_epoch():
    """K103: 60 chunks have a damaged block, and the chunkservers restart more often than
    `scrub_interval`. Control: none restarts."""
    chunk_count = 60
    cluster = start_cluster("--controllers", "1", "--scrub-interval", "40s")
    cluster.create_volume(size=f"{chunk_count * 10}GiB")
    cluster.wait_until_healthy()
    volume, expected = Volume(is_writer=True), os.urandom(BLOCK_SIZE)
    for index in range(chunk_count):
        volume.write_checked(index * CHUNK_SIZE, expected)
    directory = cluster.get_data_directory(CHUNKSERVERS[0])
    assert poll_until(lambda: len(list(directory.glob("*.image"))) == chunk_count)
    wait_for_empty_logs(cluster)
    images = list(directory.glob("*.image"))
    for image in images:
        write_file_range(image, TABLE_SIZE, bytes(8))
    for round_index in range(4):
        if round_index > 0 and not IS_CONTROL:
            cluster.restart_nodes()
        time.sleep(15)
    damaged_count = sum(
        expected
        not in [read_file_range(image, TABLE_SIZE + slot, BLOCK_SIZE) for slot in (0, CHUNK_SIZE)]
        for image in images
    )
    summary = (
        f"expected every chunk to be scrubbed within 1.5 intervals; got {damaged_count} of"
        f" {len(images)} still damaged"
    )
    check_outcome(damaged_count == 0, summary)


@pytest.mark.parametrize("variant", ["table", "block", "both"])
def test_damage_copy_overwrites_good_block(variant):
    """K129: a lagging member returns with the only good copy of blocks that are damaged at its
    source, in a table sector or a data block. The third member is lost, or with `both` has the same
    damage. Control: no bit flips."""
    damaged_offset = 4 * MIB
    cluster = start_cluster("--controllers", "1")
    source, lost, lagging = CHUNKSERVERS
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, expected = Volume(is_writer=True), os.urandom(256 * KIB)
    volume.write_checked(damaged_offset, expected)
    wait_for_checkpoint(cluster, damaged_offset, expected)
    wait_for_empty_logs(cluster)
    cluster.stop_node(lagging)
    if variant == "block":
        volume.write_checked(damaged_offset + BLOCK_SIZE, expected[BLOCK_SIZE:2 * BLOCK_SIZE])
    for index in range(100):
        volume.write_checked(GIB + index % 8 * MIB, bytes([1 + index]) * MIB)
    wait_for_idle_disks(cluster)
    for name in (source, lost):
        cluster.stop_node(name)
    file_offset = (
        TABLE_SIZE + damaged_offset
        if variant == "block"
        else damaged_offset // (2 * MIB) * BLOCK_SIZE + 300
    )
    for name in [] if IS_CONTROL else [source, lost] if variant == "both" else [source]:
        image = find_image(cluster, name)
        write_file_range(image, file_offset, bytes([read_file_range(image, file_offset, 1)[0] ^ 1]))
    if variant != "both":
        cluster.replace_disk(lost)

    def has_good_copy():
        return (
            read_file_range(
                find_image(cluster, lagging), TABLE_SIZE + damaged_offset, len(expected)
            )
            == expected
        )

    assert has_good_copy(), f"{lagging} lacks the blocks before its start"
    cluster.try_start_nodes(CHUNKSERVERS)
    poll_until(cluster.is_healthy, 20)
    status, data = volume.read_range(damaged_offset, len(expected))
    summary = (
        f"expected the blocks that {lagging} held intact; got '{status[:90]}', and `volume verify`"
        f" gives {cluster.try_verify()}"
    )
    log_step(cluster.get_status_text(), has_good_copy())
    check_outcome(status == "ok" and data == expected, summary)


def test_late_mount_makes_damage_permanent():
    """K130: one member lags, one has a damaged block, and the intact one runs on an empty directory
    for 15 s. Control: it starts only on its disk."""
    damaged_offset = 4 * MIB
    cluster = start_cluster("--controllers", "1")
    damaged, unmounted, lagging = CHUNKSERVERS
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, expected = Volume(is_writer=True, timeout_s=30), os.urandom(16 * KIB)
    cluster.stop_node(lagging)
    volume.write_checked(damaged_offset, expected)
    for index in range(100):
        volume.write_checked(GIB + index % 8 * MIB, bytes([1 + index]) * MIB)
    wait_for_checkpoint(cluster, damaged_offset, expected, [damaged])
    wait_for_idle_disks(cluster)
    for name in (damaged, unmounted):
        cluster.stop_node(name)
    write_file_range(
        find_image(cluster, damaged), TABLE_SIZE + damaged_offset, bytes([expected[0] ^ 1])
    )
    data_directory, real_disk = cluster.get_data_directory(unmounted), cluster.root / "real-disk"
    data_directory.rename(real_disk)
    cluster.allow_new_disk(unmounted)
    for name in (damaged, lagging) if IS_CONTROL else CHUNKSERVERS:
        cluster.try_start_node(name)
    time.sleep(15)
    log_step(cluster.get_status_text())
    cluster.stop_node(unmounted)
    shutil.rmtree(data_directory, ignore_errors=True)
    real_disk.rename(data_directory)
    cluster.try_start_node(unmounted)
    poll_until(cluster.is_healthy, 20)
    status, data = volume.read_range(damaged_offset, len(expected))
    good_count = sum(
        read_file_range(path, TABLE_SIZE + damaged_offset, len(expected)) == expected
        for path in cluster.directory.glob("*/data/*.image")
    )
    summary = (
        f"expected the acknowledged write; got '{status[:90]}', and {good_count} images that"
        " hold it"
    )
    check_outcome(status == "ok" and data == expected, summary)


def test_lost_table_write_after_crash():
    """K134: a node is killed between a checkpoint's table write and its snapshot, and the next
    write of that table page is lost. Control: it is killed after the snapshot."""
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, expected = Volume(is_writer=True), os.urandom(16 * KIB)
    volume.write_checked(0, os.urandom(16 * KIB))
    wait_for_empty_logs(cluster)
    faulty = cluster.list_chunks()[0]["replicas"][0]
    cluster.stop_node(faulty)
    cluster.set_node_option(faulty, "injection.disk_latency", "100ms")
    cluster.try_start_node(faulty)
    wait_until_ready(cluster, faulty)
    cluster.wait_until_healthy()
    pid, image = cluster.get_pid(faulty), find_image(cluster, faulty)
    volume.write_checked(2 * MIB, os.urandom(16 * KIB))  # Brings page 1 into the cache.
    wait_for_empty_logs(cluster)

    def read_sector():
        return read_file_range(image, BLOCK_SIZE, 512)

    first_sector = read_sector()
    queue, page = Queue(), os.urandom(16 * KIB)
    for offset in (0, 4 * MIB):  # Concurrently, so that one checkpoint takes both.
        volume.submit_write(queue, offset, page)
    assert queue.collect_completions(2, 30) == ["ok", "ok"]
    assert poll_until(
        lambda: read_sector() != first_sector, interval_s=0.001
    ), "no checkpoint wrote the table"
    if IS_CONTROL:
        wait_for_empty_logs(cluster)
    os.kill(pid, signal.SIGKILL)
    old_sector = read_sector()
    cluster.set_node_option(faulty, "injection.disk_latency", "0ms")
    cluster.kill_node(faulty)
    cluster.try_start_node(faulty)
    cluster.wait_until_healthy()
    wait_until_ready(cluster, faulty)
    cluster.wait_until_healthy()
    wait_for_empty_logs(cluster)
    volume.write_checked(2 * MIB + 32 * KIB, expected)
    assert poll_until(lambda: read_sector() != old_sector), "no checkpoint after the restart"
    wait_for_empty_logs(cluster)
    generations = [
        struct.unpack_from("<Q", sector, 24)[0]
        for sector in (first_sector, old_sector, read_sector())
    ]
    cluster.stop_node(faulty)
    write_file_range(image, BLOCK_SIZE, old_sector)
    cluster.try_start_node(faulty)
    cluster.wait_until_healthy()
    cluster.restart_until_primary(faulty)
    status, data = volume.read_range(2 * MIB + 32 * KIB, len(expected))
    result = (
        status
        if status != "ok"
        else "the data" if data == expected else "zeros" if not any(data) else "other bytes"
    )
    summary = f"expected the data; got {result}, with the generations {generations}"
    check_outcome(result == "the data", summary)


@pytest.mark.parametrize("variant", ["lost-write", "zeros"])
def test_damage_without_checksum_overwrites_good_block(variant):
    """K138: a lagging member returns with the only good copy of a block, and the third member is
    lost. The source has lost a write of that table sector, or the block has zeros and the sector a
    flipped bit. After a lost write only the third member can show that the copy is current, so the
    read may fail until its disk returns. Control: no damage."""
    damaged_offset = 4 * MIB
    sector_offset = damaged_offset // (2 * MIB) * BLOCK_SIZE
    loses_write, writes_zeros = variant == "lost-write", variant == "zeros"
    cluster = start_cluster("--controllers", "1")
    source, lost, lagging = CHUNKSERVERS

    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, expected = Volume(is_writer=True), (
        bytes(BLOCK_SIZE) if writes_zeros else os.urandom(BLOCK_SIZE)
    )
    volume.write_checked(damaged_offset, expected)
    wait_for_empty_logs(cluster)
    wait_for_checkpoint(cluster, damaged_offset, expected)
    cluster.stop_node(lagging)
    image = find_image(cluster, source)
    old_sector = read_file_range(image, sector_offset, 512)
    volume.write_checked(damaged_offset + 128 * KIB, os.urandom(BLOCK_SIZE))
    for index in range(100):
        volume.write_checked(GIB + index % 8 * MIB, bytes([1 + index]) * MIB)
    wait_for_idle_disks(cluster)
    for name in (source, lost):
        cluster.stop_node(name)
    if not IS_CONTROL and loses_write:
        write_file_range(image, sector_offset, old_sector)
    elif not IS_CONTROL:
        file_offset = sector_offset + 300
        write_file_range(image, file_offset, bytes([read_file_range(image, file_offset, 1)[0] ^ 1]))
    directory = cluster.get_data_directory(lost)
    saved_directory = directory.rename(directory.with_name("saved"))
    cluster.allow_new_disk(lost)

    def has_good_copy():
        path = find_image(cluster, lagging)
        return read_file_range(path, TABLE_SIZE + damaged_offset, BLOCK_SIZE) == expected

    assert has_good_copy(), f"{lagging} lacks the block before its start"
    cluster.try_start_nodes(CHUNKSERVERS)
    poll_until(cluster.is_healthy, 12)
    status = volume.write_range(GIB, os.urandom(MIB))
    check_outcome(status == "ok", f"expected a write of other blocks; got '{status[:90]}'")
    status, data = volume.read_range(damaged_offset, BLOCK_SIZE)
    if loses_write and "is damaged at offset" in status and has_good_copy():
        cluster.stop_node(lost)
        shutil.rmtree(directory)
        saved_directory.rename(directory)
        cluster.try_start_node(lost)
        poll_until(cluster.is_healthy, 60)
        status, data = volume.read_range(damaged_offset, BLOCK_SIZE)
    summary = f"expected the block that {lagging} held intact; got '{status[:90]}'"
    check_outcome(status == "ok" and data == expected, summary)


@pytest.mark.parametrize("variant", ["damaged-block", "discarded-range"])
def test_garbled_table_sector_destroys_good_copies(variant):
    """K169, K170: one member lags, one starts on an empty directory, and a bit of a table sector
    flips on the third. One of its blocks is damaged too, or was discarded. Control: neither."""
    cluster = start_cluster("--controllers", "1")
    damaged, unmounted, lagging = CHUNKSERVERS
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, expected = Volume(is_writer=True, timeout_s=60), os.urandom(256 * KIB)
    volume.write_checked(0, expected)
    if variant == "discarded-range" and not IS_CONTROL:
        assert volume.discard_range(0, 64 * KIB) == "ok"
        expected = bytes(64 * KIB) + expected[64 * KIB:]
    marker = os.urandom(BLOCK_SIZE)
    volume.write_checked(4 * MIB, marker)
    wait_for_checkpoint(cluster, 4 * MIB, marker)

    def fill_logs():
        for index in range(100):
            volume.write_checked(GIB + index % 8 * MIB, os.urandom(MIB))

    cluster.stop_node(lagging)
    fill_logs()
    cluster.stop_node(unmounted)
    image = find_image(cluster, damaged)
    for offset in [300, TABLE_SIZE] if variant == "damaged-block" and not IS_CONTROL else [300]:
        write_file_range(image, offset, bytes([read_file_range(image, offset, 1)[0] ^ 1]))
    directory = cluster.get_data_directory(unmounted)
    saved_directory = directory.rename(directory.with_name("saved"))
    cluster.allow_new_disk(unmounted)
    cluster.try_start_nodes([unmounted, lagging])
    fill_logs()
    assert poll_until(lambda: lagging in cluster.list_chunks()[0]["in_sync"], 60)
    cluster.stop_node(unmounted)
    shutil.rmtree(directory)
    saved_directory.rename(directory)
    cluster.try_start_node(unmounted)
    poll_until(cluster.is_healthy, 15)
    status, data = volume.read_range(0, len(expected))
    summary = f"expected the acknowledged contents; got '{status[:90]}'"
    check_outcome(status == "ok" and data == expected, summary)


def test_restore_hangs_on_damaged_unacknowledged_record():
    """K171: all chunkservers crash while only the primary has logged a write. A bit of its payload
    flips, and the metadata is restored. Control: no restore."""
    cluster = start_cluster("--controllers", "1", "--lease-duration", "2s")
    cluster.create_volume()
    cluster.wait_until_healthy()
    expected, unacknowledged = os.urandom(16 * KIB), os.urandom(16 * KIB)
    volume = Volume(is_writer=True, timeout_s=5)
    volume.write_checked(0, expected)
    backup_path = back_up_metadata(cluster)
    primary = cluster.get_primary()
    for pid in [cluster.get_pid(name) for name in cluster.get_backups()]:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(0.02)
    assert volume.write_range(GIB, unacknowledged) != "ok"
    cluster.kill_nodes(CHUNKSERVERS)
    log_path, pattern = get_log_path(cluster, primary), unacknowledged[10000:10016]
    if find_pattern(log_path, pattern) is None:
        pytest.skip("the primary lost the support of its backups before the write arrived")
    flip_bit(log_path, pattern)
    for name in CHUNKSERVERS:
        if name == CHUNKSERVERS[1] and not IS_CONTROL:
            restore_metadata(cluster, backup_path, "--overwrite")
        cluster.start_child_node(name)
    status, data = Volume(timeout_s=60).read_range(0, len(expected))
    summary = f"expected the write that is intact on all three disks; got '{status[:110]}'"
    check_outcome(status == "ok" and data == expected, summary)


def test_small_write_strands_last_good_copy():
    """K183: one member has missed a block, one has it damaged, and the third runs on an empty
    directory while 512 bytes are written into that block. Control: into the next block."""
    cluster = start_cluster("--controllers", "1")
    damaged, unmounted, lagging = CHUNKSERVERS
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, expected = Volume(is_writer=True, timeout_s=60), bytearray(os.urandom(16 * KIB))

    def fill_logs():
        for index in range(100):
            volume.write_checked(GIB + index % 8 * MIB, os.urandom(MIB))

    cluster.stop_node(lagging)
    volume.write_checked(0, bytes(expected))
    fill_logs()
    cluster.stop_node(unmounted)
    corrupt_block(cluster, damaged, 0)
    directory = cluster.get_data_directory(unmounted)
    saved_directory = directory.rename(directory.with_name("saved"))
    cluster.allow_new_disk(unmounted)
    cluster.try_start_nodes([unmounted, lagging])
    fill_logs()
    assert poll_until(lambda: lagging in cluster.list_chunks()[0]["in_sync"], 60)
    offset, sector = BLOCK_SIZE if IS_CONTROL else 0, os.urandom(512)
    volume.write_checked(offset, sector)
    expected[offset:offset + len(sector)] = sector
    fill_logs()
    cluster.stop_node(unmounted)
    shutil.rmtree(directory)
    saved_directory.rename(directory)
    cluster.try_start_node(unmounted)
    poll_until(cluster.is_healthy, 60)
    status, data = volume.read_range(0, len(expected))
    summary = f"expected each acknowledged write; got '{status[:90]}'"
    check_outcome(status == "ok" and data == expected, summary)


def test_image_rolled_back_while_running_serves_stale_data():
    """K161: the primary's image returns in place to an earlier state, after its table pages have
    been rewritten 240 to 271 times. Control: they have been rewritten 10 to 41 times."""
    first_round_count = 10 if IS_CONTROL else 240
    offsets = [index * 32 * MIB for index in range(32)]
    cluster = start_cluster("--controllers", "1", "--log-size", "1MiB")
    cluster.restart_as_children(options={"cache_size": "0"})
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, primary, expected = Volume(is_writer=True), cluster.get_primary(), {}

    def write_and_checkpoint(selected_offsets):
        data = write_in_parallel(volume, selected_offsets, BLOCK_SIZE)
        expected.update(dict.fromkeys(selected_offsets, data))
        for _ in range(8):  # A lap of the log.
            volume.write_checked(2048 * MIB, data * 32)

    write_and_checkpoint(offsets)
    image = find_image(cluster, primary)
    old_blocks = {file_offset: read_file_range(image, file_offset, BLOCK_SIZE)
                  for offset in offsets
                  for file_offset in (offset // (2 * MIB) * BLOCK_SIZE, TABLE_SIZE + offset)}
    for round_index in range(first_round_count + len(offsets) - 1):
        write_and_checkpoint(offsets[max(0, round_index + 1 - first_round_count):])
    for file_offset, block in old_blocks.items():
        write_file_range(image, file_offset, block)
    results = {offset: volume.read_range(offset, BLOCK_SIZE) for offset in offsets}
    assert {status for status, _ in results.values()} == {"ok"}
    stale_offsets = [offset for offset, (_, data) in results.items() if data != expected[offset]]
    check_outcome(not stale_offsets, f"expected no stale block; got them at {stale_offsets}")
