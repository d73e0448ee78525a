"""Damage in the part of a log that only a start reads."""

import os
import struct

from harness.prometheus import get_samples
from testbed.client import OpenError, Volume
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.conditions import list_metrics_addresses, wait_for_empty_logs
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.store_files import get_log_path, read_file_range, write_file_range
from testbed.timing import poll_until
from testbed.units import BLOCK_SIZE, PAGE_SIZE

SUPERBLOCK_SIZE = 2 * BLOCK_SIZE
DURABLE_POSITION_OFFSET = 64  # In a superblock.
DESCRIPTOR_OFFSET = 76  # Of the first entry in a batch's first block.
SCRUB_COUNT = 3
READ_TIMEOUT_S = 40


def flip_bit_in_last_batch(cluster, name):
    """The log is idle and has not wrapped, and its last batch is one block."""
    path = get_log_path(cluster, name)
    (position,) = struct.unpack("<Q", read_file_range(path, DURABLE_POSITION_OFFSET, 8))
    offset = SUPERBLOCK_SIZE + position - BLOCK_SIZE + DESCRIPTOR_OFFSET
    write_file_range(path, offset, bytes([read_file_range(path, offset, 1)[0] ^ 1]))


def scrub_and_verify(cluster):
    addresses = list_metrics_addresses(cluster)

    def count_scrubs():
        return sum(get_samples(address)["cleat_scrubs_total"] for address in addresses)

    target_count = count_scrubs() + SCRUB_COUNT
    assert poll_until(lambda: count_scrubs() >= target_count), "the chunk is not scrubbed"
    log_step(f"after {SCRUB_COUNT} scrubs, `volume verify` gives", cluster.try_verify())
    cluster.wait_until_healthy()


def test_scrubs_miss_damaged_log_directory():
    """K703: one bit flips in an entry of one node's log. After three scrubs and a verification, the
    same happens on a second node, with as many scrubs. All chunkservers then restart together.

    Control: the first node restarts after its bit has flipped, which reveals the damage."""
    cluster = start_cluster("--controllers", "1", "--scrub-interval", "3s")
    cluster.create_volume()
    cluster.wait_until_healthy()
    writer, expected = Volume(is_writer=True), os.urandom(PAGE_SIZE)
    writer.write_checked(0, expected)
    writer.close_volume()
    for name in CHUNKSERVERS[:2]:
        wait_for_empty_logs(cluster)
        flip_bit_in_last_batch(cluster, name)
        if IS_CONTROL and name == CHUNKSERVERS[0]:
            cluster.stop_node(name)
            cluster.start_node_and_wait_until_healthy(name)
        scrub_and_verify(cluster)
    log_step("reports of damage:", cluster.count_log_lines("damaged"))

    cluster.stop_nodes(CHUNKSERVERS)
    for name in CHUNKSERVERS:
        cluster.start_child_node(name)
    try:
        status, data = Volume(timeout_s=READ_TIMEOUT_S).read_range(0, PAGE_SIZE)
    except OpenError as error:
        status, data = str(error), b""
    check_outcome((status, data) == ("ok", expected),
                  f"expected the acknowledged page; got '{status[:100]}'; "
                  f"{cluster.get_status_text()}")
