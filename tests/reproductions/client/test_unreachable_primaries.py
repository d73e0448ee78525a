"""Primaries that keep their lease while a client cannot use them."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.command import run_program
from testbed.client import Queue, Volume, fill_range
from testbed.cluster import start_cluster
from testbed.loads import Probe
from testbed.network import CLIENT_NAMES, Network, become_client
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.timing import measure_call
from testbed.units import CHUNK_SIZE, GIB, KIB, MIB, PAGE_SIZE


def test_primary_passes_only_small_packets():
    """K26: the primary's link drops every packet over 1,400 bytes, while only a reader is active.
    Control: it drops all."""
    cluster = start_cluster()
    network = Network(cluster)
    cluster.create_volume()
    become_client("reader")
    fill_range(Volume(is_writer=True), 4 * MIB)
    reader = Volume(timeout_s=45)
    assert reader.read_range(0, 16 * KIB)[0] == "ok"
    network.cut_links(
        cluster.get_primary(), network.names, condition="" if IS_CONTROL else "meta length > 1400"
    )
    start_time = time.monotonic()
    status = reader.read_range(0, 16 * KIB)[0]
    stall_s = time.monotonic() - start_time
    check_outcome(
        status == "ok" and stall_s <= 15,
        "expected a read within 15 s; got "
        f"{status[:7]!r} after {stall_s:.1f} s; status reports healthy = {cluster.is_healthy()}",
    )


@pytest.mark.parametrize("variant", ["reader", "writer"])
def test_small_packets_block_handover_requests(variant):
    """K26: the link of a node with 20 primaries drops every packet over 1,400 bytes, which includes
    the heartbeat response that asks for their handovers. Control: it drops all."""
    cluster = start_cluster()
    network = Network(cluster)
    cluster.create_volume(size="600GiB")
    cluster.wait_until_healthy()
    become_client(variant)
    reader, writer = Volume(timeout_s=45), Volume(is_writer=True, timeout_s=45)
    offsets, page = range(0, 600 * GIB, 10 * GIB), os.urandom(16 * KIB)
    for offset in offsets:
        writer.write_checked(offset, page)

    def send_request(offset):
        if variant == "writer":
            return writer.write_range(offset, page)
        return reader.read_range(offset, len(page))[0]

    network.cut_links(
        cluster.get_primary(), network.names, condition="" if IS_CONTROL else "meta length > 1400"
    )
    start_time = time.monotonic()
    with ThreadPoolExecutor(len(offsets)) as pool:
        statuses = set(pool.map(send_request, offsets))
    stall_s = time.monotonic() - start_time
    outcome = f"expected each request within 15 s; got {statuses} after {stall_s:.1f} s"
    log_step(outcome)
    check_outcome(statuses == {"ok"} and stall_s <= 15, outcome)


@pytest.mark.parametrize("variant", ["from-controllers", "from-primary"])
def test_reader_gets_no_usable_relay(variant):
    """K26: a reader reaches only one backup, which is cut off from the controllers or from the
    primary. Control: that backup reaches both."""
    cluster = start_cluster()
    network = Network(cluster)
    cluster.create_volume()
    cluster.wait_until_healthy()
    become_client("reader")
    reader = Volume(timeout_s=40)
    assert reader.read_range(0, 4 * KIB)[0] == "ok"
    primary, (relay, other_backup) = cluster.get_primary(), cluster.get_backups()
    if not IS_CONTROL:
        network.cut_links(
            relay, [primary] if variant == "from-primary" else cluster.list_names("controller")
        )
    time.sleep(4)
    network.cut_links("reader", [primary, other_backup])
    start_time = time.monotonic()
    status = reader.read_range(0, 4 * KIB)[0]
    stall_s = time.monotonic() - start_time
    check_outcome(
        status == "ok" and stall_s <= 15,
        f"expected a read within 15 s; got {status[:7]!r} after {stall_s:.1f} s",
    )


def test_checkpoint_burst_delays_handover():
    """K26: the writer is cut off from one chunkserver, writes 16 MiB to each of its 14 chunks in
    order, and then commits to the last. Control: the pages alternate between the chunks."""
    chunk_count, pages_per_chunk = 14, 1024
    cluster = start_cluster()
    network = Network(cluster)
    cluster.create_volume(size="480GiB")
    cluster.wait_until_healthy()
    become_client("writer")
    volume, queue, page = Volume(is_writer=True, timeout_s=90), Queue(16384), os.urandom(PAGE_SIZE)
    indexes = [
        chunk["index"] for chunk in cluster.list_chunks() if chunk["primary"] == "chunkserver-1"
    ][:chunk_count]
    assert len(indexes) == chunk_count
    offsets = [
        index * CHUNK_SIZE + page_index * PAGE_SIZE
        for index in indexes
        for page_index in range(pages_per_chunk)
    ]
    if IS_CONTROL:
        offsets.sort(key=lambda offset: offset % CHUNK_SIZE)
    network.cut_links("writer", ["chunkserver-1"])
    for offset in offsets:
        volume.submit_write(queue, offset, page)
    status, stall_s = measure_call(
        volume.write_range, indexes[-1] * CHUNK_SIZE + GIB, bytes(4 * KIB)
    )
    check_outcome(
        status == "ok" and stall_s <= 15,
        f"expected the commit within 15 s; got {status[:7]!r} after {stall_s:.1f} s",
    )


def test_lossy_primary_is_kept():
    """K35: the primary's link loses 10% of its packets. Control: a backup's does."""
    cluster = start_cluster()
    run_program("ip", "link", "set", "lo", "mtu", 1500, "gso_max_segs", 1)
    network = Network(cluster)
    cluster.create_volume()
    become_client("writer")
    writer, reader = Volume(is_writer=True, timeout_s=90), Volume(timeout_s=90)
    fill_range(writer, 4 * MIB)
    chunk = cluster.list_chunks()[0]
    lossy_node = cluster.get_backups()[0] if IS_CONTROL else chunk["primary"]
    network.cut_links(lossy_node, network.names, condition="numgen random mod 100 < 10")
    writes, reads = Probe(lambda: writer.write_range(GIB, bytes(KIB))), Probe(
        lambda: reader.read_range(0, MIB)[0], 0.1
    )
    time.sleep(60)
    write_s, read_s = writes.get_longest_wait_s(), reads.get_longest_wait_s()
    check_outcome(
        max(write_s, read_s) <= 15,
        f"expected no request to wait over 15 s; got {write_s:.1f} s for a write and"
        f" {read_s:.1f} s for a read, with {cluster.get_epoch() - chunk['epoch']} new epochs",
    )


def test_isolated_idle_primary_is_never_replaced():
    """K113: one backup is cut off from the controllers. The idle primary then reaches only the
    controllers. Control: no first partition."""
    cluster = start_cluster()
    network = Network(cluster)
    cluster.create_volume()
    cluster.wait_until_healthy()
    become_client("writer")
    writer, reader = Volume(is_writer=True, timeout_s=45), Volume(timeout_s=45)
    assert writer.write_range(0, b"data") == "ok" and reader.read_range(0, 4)[0] == "ok"
    primary, backups = cluster.get_primary(), cluster.get_backups()
    if not IS_CONTROL:
        network.cut_links(backups[0], cluster.list_names("controller"))
    time.sleep(1)
    network.cut_links(primary, [*backups, *CLIENT_NAMES])
    read_probe = Probe(lambda: reader.read_range(0, 4)[0])
    start_time = time.monotonic()
    status = writer.write_range(0, b"next")
    stall_s, chunk = time.monotonic() - start_time, cluster.list_chunks()[0]
    log_step(cluster.get_status_text())
    check_outcome(
        status == "ok" and stall_s <= 15,
        f"expected a write within 15 s; got {status[:7]!r} after {stall_s:.1f} s, a read wait"
        f" of {read_probe.get_longest_wait_s():.1f} s, epoch {chunk['epoch']}, primary"
        f" {chunk['primary']} (isolated: {primary})",
    )
