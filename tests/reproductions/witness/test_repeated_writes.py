"""Merges that start with the writer's unanswered writes."""

import os

from harness.tmpfs import shrink_to_used_size
from testbed.client import Queue, Volume, describe_page, make_page
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.conditions import wait_until_out_of_sync
from testbed.disks import move_to_disk
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.units import CHUNK_SIZE, MIB, PAGE_SIZE

CHUNK_COUNT = 16
CHUNK_OFFSETS = range(0, CHUNK_COUNT * CHUNK_SIZE, CHUNK_SIZE)
WRITES_PER_CHUNK = 4


def check_each_chunk(reader):
    for offset in CHUNK_OFFSETS:
        status, data = reader.read_range(offset, PAGE_SIZE)
        check_outcome((status, data) == ("ok", make_page("old")),
                      f"""expected the page 'old' at offset {offset} on full disks; got
                      {describe_page(data)} ({status})""")


def test_full_disks_block_witnessed_merge():
    """K1040: one member is stopped, the other disks are full, the primary crashes, and the writer
    issues more writes than the log holds. Control: they are issued after the merge."""
    cluster = start_cluster("--controllers", "1", "--log-size", "8MiB", "--lease-duration", "3s")
    cluster.stop_nodes(CHUNKSERVERS)
    disks = [move_to_disk(cluster, name, 600) for name in CHUNKSERVERS]
    for name in CHUNKSERVERS:
        cluster.start_child_node(name)
    cluster.wait_for_second_boot()
    cluster.create_volume("db", f"{10 * CHUNK_COUNT}GiB")
    cluster.wait_until_healthy()
    writer = Volume(is_writer=True, timeout_s=60)
    for offset in CHUNK_OFFSETS:
        writer.write_checked(offset, make_page("old"))
    absent = cluster.get_backups()[1]
    cluster.stop_node(absent)
    wait_until_out_of_sync(cluster, absent)
    reader = Volume(timeout_s=15)
    for disk in disks:
        shrink_to_used_size(disk)
    primary = cluster.get_primary()
    cluster.kill_node(primary)
    if IS_CONTROL:
        cluster.start_child_node(primary)
        check_each_chunk(reader)
    queue, data = Queue(), os.urandom(MIB)
    for index in range(WRITES_PER_CHUNK):
        for offset in CHUNK_OFFSETS:
            assert writer.submit_write(queue, offset + (2 * index + 1) * MIB, data) == "ok"
    queue.collect_completions(WRITES_PER_CHUNK * CHUNK_COUNT, 1)
    if not IS_CONTROL:
        cluster.start_child_node(primary)
    check_each_chunk(reader)
