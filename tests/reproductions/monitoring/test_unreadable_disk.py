"""What an operator is told while the reads of one disk fail."""

import time

from harness.prometheus import get_page, get_samples
from testbed.cluster import start_cluster
from testbed.conditions import wait_for_empty_logs
from testbed.disks import FaultyDisk
from testbed.loads import create_serving_chunks
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.timing import poll_until
from testbed.units import BLOCK_SIZE, CHUNK_SIZE

NODE = "chunkserver-1"
CHUNK_COUNT = 3
# Longer than the `for` of the alert CleatChunksDamaged.
OBSERVATION_S = 40


def read_each_chunk(volume):
    return [volume.read_range(index * CHUNK_SIZE, BLOCK_SIZE)[0] for index in range(CHUNK_COUNT)]


def start_cluster_with_faulty_disk():
    cluster = start_cluster("--controllers", "1", "--log-size", "16MiB")
    disk = FaultyDisk(cluster, NODE)
    volume = create_serving_chunks(cluster, CHUNK_COUNT)
    assert poll_until(lambda: NODE in [chunk["primary"] for chunk in cluster.list_chunks()])
    wait_for_empty_logs(cluster)
    return cluster, disk, volume


def test_one_unreadable_disk_is_reported_as_data_loss():
    """K686: the reads of one primary's disk fail, and both other replicas are intact. Control: that
    chunkserver is killed instead."""
    cluster, disk, volume = start_cluster_with_faulty_disk()
    if IS_CONTROL:
        cluster.kill_node(NODE)
    with disk.fail_reads():
        read_each_chunk(volume)
        time.sleep(OBSERVATION_S)
        assert read_each_chunk(volume) == ["ok"] * CHUNK_COUNT
        report = cluster.query_json("status")
    check_outcome(report["damaged_chunk_count"] == 0,
                  f"expected no damaged chunk, as every read succeeds; after {OBSERVATION_S} s the "
                  f"status has {report['reasons']}")


def test_chunkserver_with_failed_disk_is_ready():
    """K693: the status calls the only disk of a chunkserver failed, as its reads fail. Control: the
    disk works, and the status does not."""
    cluster, disk, volume = start_cluster_with_faulty_disk()
    address = cluster.get_node(NODE).metrics_address

    def has_failed_disk():
        return "has a failed disk" in cluster.get_status_text()

    if not IS_CONTROL:
        disk.read_trigger.touch()
        read_each_chunk(volume)
        assert poll_until(has_failed_disk)
    time.sleep(15)
    is_failed, status = has_failed_disk(), get_page(address, "/readyz")[0]
    in_service = [value for series, value in get_samples(address).items()
                  if series.startswith("cleat_disk_in_service")]
    disk.read_trigger.unlink(missing_ok=True)
    expected = (503, [0]) if is_failed else (200, [1])
    check_outcome((status, in_service) == expected,
                  f"expected {expected} from /readyz and cleat_disk_in_service, got "
                  f"{(status, in_service)}")
