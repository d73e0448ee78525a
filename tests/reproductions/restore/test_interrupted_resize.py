"""A resize that the loss of etcd interrupts."""

import time

from harness.command import CLEAT
from testbed.client import try_open_writer, write_and_close
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.metadata import back_up_metadata, replace_etcd, restore_metadata
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.proxy import TcpProxy
from testbed.timing import poll_until


def test_interrupted_resize_beside_replaced_disk():
    """K195: one disk is replaced after the backup. Later, etcd is lost when it has stored a
    resize, but no node has received the new chunk. Control: no disk is replaced."""
    cluster = start_cluster("--controllers", "1", "--log-size", "16MiB", "--lease-duration", "3s")
    proxy = TcpProxy(cluster.get_port("controller-1"))
    cluster.restart_as_children(options={"controllers": [proxy.address]})
    cluster.create_volume()
    write_and_close({0: "data"})
    backup_path = back_up_metadata(cluster)
    if not IS_CONTROL:
        cluster.stop_node(CHUNKSERVERS[0])
        cluster.replace_disk(CHUNKSERVERS[0])
        cluster.start_child_node(CHUNKSERVERS[0])
        cluster.wait_until_healthy()
    time.sleep(2)
    proxy.delay_s = 0.3
    resize = cluster.spawn_process(CLEAT, "volume", "resize", "db", "--size", "20GiB")
    assert poll_until(lambda: len(cluster.list_chunks()) == 2, interval_s=0)
    proxy.close_connections()
    resize.kill()
    replace_etcd(cluster)
    proxy.delay_s, proxy.is_forwarding = 0, True
    restore_metadata(cluster, backup_path)
    poll_until(cluster.is_healthy, 15)
    status = try_open_writer()[1]
    check_outcome(
        status == "ok",
        f"expected a writer to open the volume; got {status[:100]}; {cluster.get_status_text()}",
    )
