"""`cleat inspect --export` of a store whose log was deleted."""

import os

from test_export import check_export_after_refusal
from testbed.client import Volume, write_pages
from testbed.cluster import start_cluster
from testbed.outcome import IS_CONTROL
from testbed.units import GIB, MIB


def test_export_omits_images_without_log():
    """K216: the last copy of a write is in an intact image whose log is deleted, so `force-recover`
    says to export it. Control: the log is truncated to zero bytes."""
    cluster = start_cluster("--log-size", "16MiB", "--lease-duration", "3s")
    cluster.create_volume()
    cluster.wait_until_healthy()
    damaged, wiped, lagging = cluster.list_names("chunkserver")
    cluster.kill_node(lagging)
    writer = Volume(is_writer=True)
    write_pages(writer, {GIB: "last-copy"})
    for index in range(64):  # Wraps the log, so the page is in the image.
        writer.write_checked(index * MIB, os.urandom(MIB))
    writer.close_volume()
    cluster.kill_nodes([damaged, wiped])
    cluster.replace_disk(wiped)
    for path in cluster.get_data_directory(damaged).glob("*.log"):
        if IS_CONTROL:
            os.truncate(path, 0)
        else:
            path.unlink()
    for name in (damaged, wiped, lagging):
        cluster.start_child_node(name)
    check_export_after_refusal(cluster, damaged)
