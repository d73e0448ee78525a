"""The space that a copy of a replica with snapshots takes."""

import time

from testbed.client import Queue, Volume, fill_range
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.conditions import wait_for_empty_logs, wait_until_ready
from testbed.disks import list_free_mib, restart_on_disk
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.units import BLOCK_SIZE, MIB

SPAN_SIZE, SPAN_COUNT, LAYER_COUNT = 2 * MIB, 2048, 17
TARGET_DISK_MIB, LOW_SPACE_MIB = 250, 40
OBSERVATION_TIME_S = 25


def test_copy_of_layers_fills_target():
    """K709: each of 17 layers has one block in each 2 MiB of 4 GiB, so a replica takes 272 MiB. A
    node is drained, and the only other one has 233 MiB free. Control: the 272 MiB are one dense
    image."""
    cluster = start_cluster("--controllers", "1", "--network-threads", "0", "--log-size", "16MiB")
    cluster.create_volume()
    cluster.wait_until_healthy()
    writer, queue = Volume(is_writer=True), Queue()
    if IS_CONTROL:
        fill_range(writer, 272 * MIB, MIB)
    for layer_index in range(0 if IS_CONTROL else LAYER_COUNT):
        if layer_index:
            cluster.run("snapshot", "create", "db", f"s{layer_index}")
        for span_index in range(SPAN_COUNT):
            assert writer.submit_write(queue, span_index * SPAN_SIZE, b"x" * BLOCK_SIZE) == "ok"
        assert queue.collect_completions(SPAN_COUNT, 60) == ["ok"] * SPAN_COUNT
    wait_for_empty_logs(cluster)
    target = cluster.add_chunkserver()
    mount_point = restart_on_disk(cluster, target, TARGET_DISK_MIB)
    wait_until_ready(cluster, target)
    cluster.run("node", "drain", CHUNKSERVERS[0], "--no-wait")
    free_mib, deadline = [], time.monotonic() + OBSERVATION_TIME_S
    while time.monotonic() < deadline:
        free_mib += list_free_mib([mount_point])
        time.sleep(0.02)
    fill_count = sum(earlier >= LOW_SPACE_MIB > later
                     for earlier, later in zip(free_mib, free_mib[1:]))
    log_step(cluster.get_status_text())
    check_outcome(min(free_mib) >= LOW_SPACE_MIB,
                  f"expected at least {LOW_SPACE_MIB} MiB free on {target}; got {min(free_mib)} "
                  f"MiB, {fill_count} times in {OBSERVATION_TIME_S} s, for a chunk that reports "
                  f"{cluster.list_chunks()[0]['allocated_bytes'] // MIB} MiB")
