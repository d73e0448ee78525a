"""Verification of the layers that a clone shares."""

import time

from testbed.client import Volume, describe_page, write_and_close
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import get_output
from testbed.store_files import find_image, write_file_range
from testbed.units import PAGE_SIZE

SECTOR_SIZE = 512
SCRUB_INTERVAL_S = 2


def test_scrub_repairs_table_of_shared_layer():
    """K701: a snapshot is cloned and then deleted, and its volume is overwritten. One disk at a
    time gets a damaged table sector in the shared layer. Before the next, three scrub intervals
    pass, and both volumes pass `volume verify`. All chunkservers then restart.

    Control: the snapshot is kept."""
    cluster = start_cluster("--controllers", 1, "--scrub-interval", f"{SCRUB_INTERVAL_S}s")
    cluster.create_volume("db")
    write_and_close({0: "monday"})
    cluster.run("snapshot", "create", "db", "monday")
    cluster.run("volume", "clone", "db@monday", "clone")
    layer_paths = [find_image(cluster, name) for name in CHUNKSERVERS]
    write_and_close({0: "tuesday"})
    if not IS_CONTROL:
        cluster.run("snapshot", "delete", "db", "monday")

    def verify_volumes() -> list[int]:
        results = [cluster.run("volume", "verify", name, check=False) for name in ("db", "clone")]
        log_step([get_output(result)[:200] for result in results])
        return [result.returncode for result in results]

    assert verify_volumes() == [0, 0]
    for path in layer_paths:
        write_file_range(path, 0, bytes(SECTOR_SIZE))
        time.sleep(3 * SCRUB_INTERVAL_S)
        verify_volumes()
        assert verify_volumes() == [0, 0] and cluster.is_healthy()
    detection_count = cluster.count_log_lines("is damaged or unreadable")
    cluster.stop_nodes(CHUNKSERVERS)
    cluster.try_start_nodes(CHUNKSERVERS)
    status, data = Volume("clone").read_range(0, PAGE_SIZE)
    result = describe_page(data) if status == "ok" else status
    check_outcome(result == "'monday'",
                  f"""expected 'monday' from the clone; it gave {result}; before the restart, the
                  chunkservers had logged damage {detection_count} times""")
