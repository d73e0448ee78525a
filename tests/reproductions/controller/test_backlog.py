"""Writers that offer more than the disks can complete."""

import os
import random
import time

from testbed.client import Queue, Volume
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.disks import format_medium, mount_loop_device, move_data_directory
from testbed.loads import PageLoad, Probe, start_write_probe
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import start_thread
from testbed.units import CHUNK_SIZE, MIB, PAGE_SIZE

PAGES_PER_CHUNK = 16


def restart_on_serial_disk(cluster, name, size_mib=3000):
    """Move node `name` to a device that completes one operation each millisecond."""
    mount_point = cluster.root / f"disk-{name}"
    medium, device_file, socket_path, pid_file = (
        mount_point.with_suffix(suffix) for suffix in (".img", ".device", ".sock", ".pid"))
    mount_point.mkdir()
    device_file.touch()
    cluster.spawn_process(
        "nbdkit", "--foreground", "--unix", socket_path, "--pidfile", pid_file,
        "--filter=noparallel", "--filter=delay", "file", format_medium(medium, size_mib, "ext4"),
        "serialize=all-requests", "rdelay=1ms", "wdelay=1ms").wait_until_ready(pid_file.exists)
    cluster.spawn_process("nbdfuse", device_file, "--unix", socket_path).wait_until_ready(
        lambda: device_file.stat().st_size)
    mount_loop_device(device_file, mount_point, "--direct-io=on")
    cluster.stop_node(name)
    move_data_directory(cluster, name, mount_point, "--sparse=never")
    cluster.start_node(name)


def select_page_offset(chunk_count):
    return (random.randrange(chunk_count) * CHUNK_SIZE
            + random.randrange(PAGES_PER_CHUNK) * PAGE_SIZE)


def write_random_pages(writer, chunk_count, depth):
    queue, page, pending_count = Queue(depth), os.urandom(PAGE_SIZE), 0
    while True:
        while pending_count < depth and writer.submit_write(
                queue, select_page_offset(chunk_count), page) == "ok":
            pending_count += 1
        pending_count -= len(queue.poll_completions(0.05))


def test_backlog_on_many_chunks_causes_failovers():
    """K755: four volumes of 300 chunks each keep 8,000 page writes in progress for 30 s, on three
    equal disks and without a fault. Control: each keeps 8 in progress, which saturates the disks
    too."""
    chunk_count = 300
    cluster = start_cluster("--log-size", "256MiB", "--network-threads", 0, "--controllers", 1)
    for name in CHUNKSERVERS:
        restart_on_serial_disk(cluster, name)
    cluster.wait_for_second_boot()
    names = [cluster.create_volume(f"db{index}", f"{10 * chunk_count}GiB") for index in range(4)]
    cluster.wait_until_healthy()
    writers = [Volume(name, is_writer=True, timeout_s=300, open_timeout_s=60) for name in names]
    reader = Volume(names[0], timeout_s=100)
    initial_count = cluster.get_status_field("failover_count")
    for writer in writers:
        start_thread(write_random_pages, writer, chunk_count, 8 if IS_CONTROL else 8000)
    probe = Probe(lambda: reader.read_range(select_page_offset(chunk_count), PAGE_SIZE)[0], 0.1)
    unavailable_counts = []
    for _ in range(30):
        time.sleep(1)
        unavailable_counts.append(cluster.get_status_field("unavailable_chunk_count"))
    failover_count = cluster.get_status_field("failover_count") - initial_count
    check_outcome(
        failover_count == 0,
        f"expected no failover; got {failover_count} in 30 s, with up to {max(unavailable_counts)}"
        f" of {4 * chunk_count} chunks unavailable, and a read of"
        f" {probe.get_longest_wait_s():.1f} s")


def list_replicas(cluster, volume):
    return {(chunk["index"], name) for chunk in cluster.list_chunks(volume)
            for name in chunk["replicas"]}


def test_busy_chunk_evicts_replicas_of_healthy_nodes():
    """K756: among 30 nodes with equal disks, one chunk keeps 256 page writes in progress for 100 s,
    while another volume writes lightly to every node. Control: that chunk gets 50 writes a
    second."""
    chunk_count = 60
    cluster = start_cluster("--chunkservers", 30, "--log-size", "32MiB", "--network-threads", 0,
                            "--controllers", 1, "--rebuild-delay", "30s")
    for name in cluster.list_names("chunkserver"):
        restart_on_serial_disk(cluster, name, 1500)
    cluster.wait_for_second_boot()
    cluster.create_volume("busy")
    cluster.create_volume("db", f"{10 * chunk_count}GiB")
    cluster.wait_until_healthy()
    writer = Volume(is_writer=True, timeout_s=100)
    for index in range(chunk_count):
        start_write_probe(writer, index * CHUNK_SIZE, interval_s=0.2)
    time.sleep(10)
    initial_replicas = list_replicas(cluster, "db")
    PageLoad(Volume("busy", is_writer=True, timeout_s=100), 50 if IS_CONTROL else 100_000, 50 * MIB,
             depth=256)
    time.sleep(100)
    moved_count = len(initial_replicas - list_replicas(cluster, "db"))
    slow_nodes = {name: f"{node['replica_count']} replicas"
                  for name, node in cluster.get_node_states().items() if node["slowness_cause"]}
    check_outcome(
        moved_count == 0 and not slow_nodes,
        f"expected no slow node and no move of the other volume's replicas; {moved_count} have"
        f" moved, and these nodes are slow: {slow_nodes}; the busy chunk is on"
        f" {cluster.list_chunks('busy')[0]['replicas']}")
