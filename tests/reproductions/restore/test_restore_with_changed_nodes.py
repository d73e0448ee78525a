"""Restores of a backup in which nodes have other states or disks."""

import time

from harness.command import run_program
from testbed.client import Volume, describe_page, make_page, write_and_close
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.metadata import back_up_metadata, replace_etcd, restore_metadata
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.timing import poll_until
from testbed.units import CHUNK_SIZE, PAGE_SIZE


def test_restore_ignores_rejoined_nodes():
    """K204: three nodes are removed before the backup, join again after it, and get a new chunk.
    They start late after the restore. Control: they have joined again before the backup."""
    cluster = start_cluster("--balance-interval", "1h")
    cluster.create_volume("other", "20GiB")
    cluster.create_volume("db", "10GiB")
    names = [cluster.add_chunkserver() for _ in range(3)]
    for name in names:
        cluster.run("node", "remove", name)
    cluster.stop_nodes(names)
    backup_path = back_up_metadata(cluster)
    cluster.try_start_nodes(names)
    assert poll_until(lambda: [node["state"] for node in cluster.get_node_states().values()]
                      == ["up"] * 6)
    if IS_CONTROL:
        back_up_metadata(cluster)
    cluster.run("volume", "resize", "db", "--size", "20GiB")
    assert sorted(cluster.list_chunks()[1]["replicas"]) == sorted(names)
    write_and_close({0: "chunk-0", CHUNK_SIZE: "chunk-1"})
    time.sleep(3)

    cluster.stop_nodes(names)
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path)
    poll_until(lambda: cluster.is_healthy() and len(cluster.list_chunks()) == 2, 30)
    log_step("while the nodes are stopped:", cluster.get_status_text())
    cluster.try_start_nodes(names)
    time.sleep(5)
    cluster.wait_until_healthy()
    status, data = Volume().read_range(CHUNK_SIZE, PAGE_SIZE)
    check_outcome(data == make_page("chunk-1"),
                  f"expected the acknowledged page 'chunk-1'; got {status} and"
                  f" {describe_page(data)}; status: {cluster.get_status_text()}")


def test_restore_trusts_directories_under_mounts():
    """K205: three nodes start without their mounts after a restore, and have a chunk that is newer
    than the backup. They did so once before the backup too. Control: no such earlier start."""
    cluster = start_cluster("--balance-interval", "1h")
    cluster.create_volume("other", "20GiB")
    cluster.create_volume("db", "10GiB")
    names = [f"chunkserver-{index}" for index in (4, 5, 6)]
    for index, name in enumerate(names):
        rack = cluster.get_node(f"chunkserver-{index + 1}").rack
        cluster.configure_chunkserver(name, rack, f"127.0.0.1:{7004 + index}")
        cluster.get_data_directory(name).mkdir()
        (cluster.root / name).mkdir()
        run_program("mount", "-t", "tmpfs", "tmpfs", cluster.root / name)

    def restart_nodes(is_mounted):
        cluster.stop_nodes(names)
        for name in names:
            command = ["mount", "--bind", cluster.root / name] if is_mounted else ["umount", "-l"]
            run_program(*command, cluster.get_data_directory(name))
            cluster.start_child_node(name)
            if not is_mounted:
                cluster.wait_until_refused(name)
        assert poll_until(lambda: [node["state"] for node in cluster.get_node_states().values()]
                          == ["up"] * 3 + ["up" if is_mounted else "down"] * 3)

    restart_nodes(is_mounted=True)
    if not IS_CONTROL:
        restart_nodes(is_mounted=False)
        restart_nodes(is_mounted=True)
    backup_path = back_up_metadata(cluster)
    cluster.run("volume", "resize", "db", "--size", "20GiB")
    assert sorted(cluster.list_chunks()[1]["replicas"]) == names
    write_and_close({0: "chunk-0", CHUNK_SIZE: "chunk-1"})
    time.sleep(3)

    cluster.stop_nodes(names)
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path, "--overwrite", "--nodes", ",".join(names))
    restart_nodes(is_mounted=False)
    poll_until(lambda: len(cluster.list_chunks()) == 2 and cluster.is_healthy(), 25)
    log_step("without the mounts:", cluster.get_status_text())
    restart_nodes(is_mounted=True)
    poll_until(cluster.is_healthy, 30)
    status, data = Volume().read_range(CHUNK_SIZE, PAGE_SIZE)
    check_outcome(data == make_page("chunk-1"),
                  f"expected the acknowledged page 'chunk-1'; got {status} and"
                  f" {describe_page(data)}; status: {cluster.get_status_text()}")


def test_new_chunkserver_blocks_restore():
    """K206: etcd and one chunkserver are lost. After the restore, the operator adds a replacement
    under a new name and removes the lost one. Control: the replacement has joined before the
    loss."""
    cluster = start_cluster("--balance-interval", "1h")
    cluster.create_volume()
    write_and_close({0: "written"})
    cluster.wait_until_healthy()
    backup_path = back_up_metadata(cluster)
    rack = cluster.get_node("chunkserver-3").rack
    if IS_CONTROL:
        cluster.add_chunkserver(rack)
    cluster.kill_node("chunkserver-3")
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path, "--overwrite")
    if not IS_CONTROL:
        cluster.configure_chunkserver("chunkserver-4", rack, "127.0.0.1:7004")
        cluster.start_child_node("chunkserver-4")
    assert poll_until(lambda: "chunkserver-4" in cluster.get_node_states())
    cluster.run("node", "remove", "chunkserver-3", "--no-wait")
    status, data = Volume(timeout_s=45).read_range(0, PAGE_SIZE)
    check_outcome(data == make_page("written"),
                  f"expected the chunk to serve from its two intact members within 45 s; got"
                  f" {status}; status: {cluster.get_status_text()}")


def test_chunkserver_exits_before_restore():
    """K256: a node with a new disk joins the empty etcd, and an intact one then starts before the
    restore. Control: the first node has its disk."""
    cluster = start_cluster()
    cluster.create_volume()
    back_up_metadata(cluster)
    cluster.kill_nodes(CHUNKSERVERS)
    replace_etcd(cluster)
    assert poll_until(lambda: cluster.get_status_field("volume_count") == 0)
    if not IS_CONTROL:
        cluster.wipe_node("chunkserver-1")
    cluster.start_child_node("chunkserver-1")
    if not IS_CONTROL:
        assert poll_until(lambda: cluster.get_status_field("node_count") == 1)
    cluster.start_child_node("chunkserver-2")
    has_exited = poll_until(lambda: cluster.child_nodes["chunkserver-2"].poll() is not None, 15)
    check_outcome(not has_exited, "expected chunkserver-2 to wait for the restore; got"
                  f" exited={has_exited}: {cluster.get_log_tail('chunkserver-2', 1)}")
