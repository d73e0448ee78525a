"""The runbook's "A chunk is damaged": overwrite the bytes that `cleat volume verify` lists."""

import re
import time

from testbed.client import Volume, fill_range, make_page, write_and_close
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.conditions import wait_for_empty_logs
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import get_output
from testbed.store_files import corrupt_block, find_pattern, flip_bit
from testbed.timing import poll_until
from testbed.units import BLOCK_SIZE, KIB, MIB, PAGE_SIZE

OBSERVATION_S = 15


def list_reported_offsets(output):
    return sorted(set(map(int, re.findall(r"damaged at offset (\d+)", output))))


def test_verify_lists_one_block_of_each_step():
    """K687: four blocks, 64 KiB apart, are damaged on all replicas. Control: they are 4 MiB
    apart."""
    cluster = start_cluster("--controllers", "1")
    writer = Volume(cluster.create_volume(), is_writer=True)
    fill_range(writer, 16 * MIB)
    wait_for_empty_logs(cluster)
    offsets = [index * (4 * MIB if IS_CONTROL else 64 * KIB) for index in range(4)]
    for name in CHUNKSERVERS:
        for offset in offsets:
            corrupt_block(cluster, name, offset)
    output = cluster.try_verify()[1]
    reported_offsets = list_reported_offsets(output)
    for offset in reported_offsets:
        writer.write_checked(offset, bytes(BLOCK_SIZE))
    unreadable_offsets = [offset for offset in offsets
                          if writer.read_range(offset, BLOCK_SIZE)[0] != "ok"]
    check_outcome(not unreadable_offsets,
                  f"expected the offsets {offsets} in the report, got {reported_offsets}; after "
                  f"they were overwritten, reads fail at {unreadable_offsets}")


def test_overwrite_hides_damage_of_snapshot():
    """K687: a block that only a snapshot has is damaged on all replicas, and the status reports it.
    The volume's block at that offset is then written. Control: another block is written."""
    cluster = start_cluster("--controllers", "1")
    write_and_close({0: "monday"}, cluster.create_volume())
    cluster.run("snapshot", "create", "db", "monday")
    write_and_close({0: "tuesday"})
    wait_for_empty_logs(cluster)
    pattern = make_page("monday")[:BLOCK_SIZE]
    for name in CHUNKSERVERS:
        (path,) = [path for path in cluster.get_data_directory(name).glob("*.image")
                   if find_pattern(path, pattern) is not None]
        flip_bit(path, pattern)
    output = cluster.try_verify()[1]
    assert list_reported_offsets(output) == [0], output
    assert poll_until(lambda: cluster.get_status_field("damaged_chunk_count"))
    log_step(output, cluster.get_status_field("reasons"))
    write_and_close({MIB if IS_CONTROL else 0: "wednesday"})
    wait_for_empty_logs(cluster)
    time.sleep(OBSERVATION_S)
    result = cluster.run("status", "--check", check=False)
    read_status = Volume("db@monday").read_range(0, PAGE_SIZE)[0]
    assert read_status.startswith("corrupt data"), read_status
    check_outcome(result.returncode != 0,
                  f"expected an unhealthy status, as a read of the snapshot gives "
                  f"'{read_status}'; got: {get_output(result)}")
