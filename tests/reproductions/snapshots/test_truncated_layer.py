"""A store checks only 15 layers of a replica in each pass over its replicas."""

import os
import time

from testbed.client import Volume, write_pages
from testbed.cluster import start_cluster
from testbed.conditions import wait_for_idle_disks
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.timing import poll_until
from testbed.units import MIB

CHUNK_COUNT = 4
SNAPSHOT_COUNT = 120


def test_truncated_layer_is_detected_late():
    """K802: A node has 204 replicas, four of which have 120 snapshots. One layer of each is
    truncated. Control: their heads are truncated."""
    cluster = start_cluster("--controllers", "1", "--log-size", "64MiB")
    cluster.create_volume("db", f"{10 * CHUNK_COUNT}GiB")
    cluster.create_volume("other", "2000GiB")
    writer = Volume(is_writer=True)
    for index in range(SNAPSHOT_COUNT + 1):
        if index > 0:
            cluster.run("snapshot", "create", "db", f"snapshot-{index}")
        write_pages(writer, {chunk << 30: f"page-{index}"
                             for chunk in range(0, 10 * CHUNK_COUNT, 10)})
    wait_for_idle_disks(cluster)
    node = "chunkserver-1"
    for chunk_index in range(CHUNK_COUNT):
        layer_number = SNAPSHOT_COUNT if IS_CONTROL else 15 + 30 * chunk_index
        (path,) = cluster.get_data_directory(node).glob(
            f"*-chunk-*.{chunk_index}-*.{layer_number}.image")
        os.truncate(path, MIB)
    start_time = time.monotonic()

    def count_detections():
        return cluster.read_log(node).count("is damaged beyond repair")

    poll_until(lambda: count_detections() >= CHUNK_COUNT, 100)
    duration_s = time.monotonic() - start_time
    check_outcome(duration_s < 15, f"""expected {CHUNK_COUNT} detections within 10 s;
                  got {count_detections()} after {duration_s:.0f} s""")
