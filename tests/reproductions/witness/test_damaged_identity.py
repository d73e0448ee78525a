"""A data directory whose identity file is damaged."""

import hashlib
import time

from testbed.client import Volume, fill_range, write_and_close
from testbed.cluster import start_cluster
from testbed.conditions import wait_for_idle_disks, wait_until_out_of_sync
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.store_files import get_log_path, read_file_range, write_file_range
from testbed.timing import poll_until
from testbed.units import MIB


def hash_log(cluster, name):
    return hashlib.sha256(get_log_path(cluster, name).read_bytes()).hexdigest()[:16]


def flip_identity_bit(cluster, name):
    path = cluster.get_data_directory(name) / "identity"
    write_file_range(path, 40, bytes([read_file_range(path, 40, 1)[0] ^ 1]))


def test_store_with_damaged_identity_is_modified():
    """K872: one member is down, and another starts with a flipped bit in its identity file, so its
    store must be kept untouched. Control: both superblocks of its log are damaged instead."""
    cluster = start_cluster("--controllers", "1", "--log-size", "16MiB")
    cluster.create_volume()
    cluster.wait_until_healthy()
    damaged, absent = cluster.get_backups()
    cluster.stop_node(absent)
    wait_until_out_of_sync(cluster, absent)
    write_and_close({0: "written"})
    wait_for_idle_disks(cluster)
    cluster.kill_node(damaged)
    if IS_CONTROL:
        write_file_range(get_log_path(cluster, damaged), 0, b"corrupt!" * 1024)
    else:
        flip_identity_bit(cluster, damaged)
    old_hash = hash_log(cluster, damaged)
    cluster.start_child_node(damaged)
    assert poll_until(lambda: "keeping it until" in cluster.read_log(damaged)), (
        cluster.get_log_tail(damaged))
    time.sleep(1)
    new_hash = hash_log(cluster, damaged)
    check_outcome(new_hash == old_hash,
                  f"expected the log's hash to stay {old_hash}; got {new_hash}")


def test_former_disk_with_damaged_identity_is_admitted():
    """K874: a node's disk is replaced. It later starts on the former disk, whose log is longer, and
    whose identity file has a flipped bit. Its real disk is then mounted. Control: no bit flips."""
    cluster = start_cluster("--controllers", "1", "--log-size", "16MiB")
    cluster.create_volume()
    writer = Volume(is_writer=True)
    for _ in range(8):
        fill_range(writer, 4 * MIB, MIB)
    name = cluster.get_backups()[0]
    directory = cluster.get_data_directory(name)
    cluster.stop_node(name)
    directory.rename(cluster.root / "former")
    directory.mkdir(mode=0o700)
    cluster.allow_new_disk(name)
    cluster.start_node_and_wait_until_healthy(name)
    fill_range(writer, MIB, MIB)

    cluster.stop_node(name)
    directory.rename(cluster.root / "real")
    (cluster.root / "former").rename(directory)
    if not IS_CONTROL:
        flip_identity_bit(cluster, name)
    log_length = len(cluster.read_log(name))
    cluster.start_child_node(name)
    assert poll_until(lambda: any(text in cluster.read_log(name)[log_length:]
                                  for text in ("info ready", "replace-disk")))
    is_admitted = "info ready" in cluster.read_log(name)[log_length:]
    if is_admitted:
        cluster.wait_until_healthy()
    cluster.stop_node(name)
    directory.rename(cluster.root / "former")
    (cluster.root / "real").rename(directory)
    cluster.start_child_node(name)
    is_healthy = poll_until(cluster.is_healthy, 15)
    check_outcome(not is_admitted and is_healthy,
                  f"""expected the former disk to be refused, and the real one to rejoin; got
                  is_admitted={is_admitted}, is_healthy={is_healthy};
                  {cluster.get_log_tail(name, 1)}""")
