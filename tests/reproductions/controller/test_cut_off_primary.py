"""The leader calls a primary for markers and writer epochs, but never through a peer."""

import time

from testbed.client import Volume, make_page, write_pages
from testbed.cluster import start_cluster
from testbed.network import Network
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import get_output
from testbed.timing import measure_call


def test_snapshot_fails_beside_cut_off_primary():
    """K800: The primary loses its links to the controllers, with a lease of 40 s. It serves the
    writer and reaches both backups, but `snapshot create` fails. Control: a backup loses those
    links instead."""
    cluster = start_cluster("--controllers", "1", "--log-size", "8MiB", "--lease-duration", "40s")
    network = Network(cluster)
    cluster.create_volume()
    cluster.wait_until_healthy()
    writer = Volume(is_writer=True, timeout_s=1)
    write_pages(writer, {0: "before"})
    network.cut_links(cluster.get_backups()[0] if IS_CONTROL else cluster.get_primary(),
                      cluster.list_names("controller"))
    start_time = time.monotonic()
    result = cluster.run("snapshot", "create", "db", "first", check=False)
    duration_s = time.monotonic() - start_time
    write_status = writer.write_range(0, make_page("after"))
    log_step(cluster.get_status_text())
    assert write_status == "ok", write_status
    check_outcome(result.returncode == 0,
                  f"""expected a snapshot of a chunk that serves writes; after {duration_s:.0f} s
                  the command gives: {get_output(result)}""")


def test_resize_fails_beside_cut_off_primary():
    """K800: as above, with `volume resize`, which asks a chunk for its writer epoch."""
    cluster = start_cluster("--controllers", "1", "--log-size", "8MiB", "--lease-duration", "40s",
                            "--chunkservers", 4, "--racks", 4)
    network = Network(cluster)
    cluster.create_volume()
    cluster.wait_until_healthy()
    writer = Volume(is_writer=True)
    write_pages(writer, {0: "before"})
    network.cut_links(cluster.get_backups()[0] if IS_CONTROL else cluster.get_primary(),
                      cluster.list_names("controller"))
    result, duration_s = measure_call(
        lambda: cluster.run("volume", "resize", "db", "--size", "20GiB", check=False))
    check_outcome(result.returncode == 0 and duration_s < 25,
                  f"expected a resize within 25 s; after {duration_s:.0f} s: {get_output(result)}")
