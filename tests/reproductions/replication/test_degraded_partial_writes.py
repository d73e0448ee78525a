"""Writes to parts of blocks while one member of the chunk is down."""

import os
import time

from testbed.client import Queue, Volume, fill_range
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.conditions import wait_for_empty_logs
from testbed.disks import format_medium, mount_loop_device, move_data_directory
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import start_thread
from testbed.units import BLOCK_SIZE, MIB


def move_to_slow_disk(cluster, name, read_latency_ms):
    """Move the stopped node `name` to a device that serves at most 16 reads at a time."""
    mount_point = cluster.root / f"disk-{name}"
    medium, device_file, socket_path, pid_file = (
        mount_point.with_suffix(suffix) for suffix in (".img", ".device", ".sock", ".pid"))
    mount_point.mkdir()
    device_file.touch()
    cluster.spawn_process(
        "nbdkit", "--foreground", "--unix", socket_path, "--pidfile", pid_file, "--filter=delay",
        "file", format_medium(medium, 600, "ext4"), f"rdelay={read_latency_ms}ms",
    ).wait_until_ready(pid_file.exists)
    cluster.spawn_process("nbdfuse", "-C", 1, device_file, "--unix", socket_path).wait_until_ready(
        lambda: device_file.stat().st_size)
    mount_loop_device(device_file, mount_point, "--direct-io=on")
    move_data_directory(cluster, name, mount_point, "--sparse=never")


def test_partial_write_burst_stalls_degraded_chunk(write_count=2500, read_latency_ms=20):
    """K249: one chunkserver is down, and a volume submits a burst of writes that start 512 bytes
    into a block. Another volume commits beside it. Control: all chunkservers run."""
    cluster = start_cluster("--controllers", "1", "--log-size", "128MiB")
    cluster.stop_nodes(CHUNKSERVERS)
    for name in CHUNKSERVERS:
        move_to_slow_disk(cluster, name, read_latency_ms)
        cluster.start_child_node(name)
    cluster.wait_for_second_boot()
    cluster.create_volume()
    cluster.create_volume("other")
    cluster.wait_until_healthy()
    volume, other = Volume(is_writer=True, timeout_s=-1), Volume("other", True, timeout_s=60)
    fill_range(volume, 64 * MIB)
    wait_for_empty_logs(cluster)
    if not IS_CONTROL:
        down = cluster.get_primary("other")
        cluster.stop_node(down if down != cluster.get_primary() else cluster.get_backups()[0])
    time.sleep(2)
    epoch, queue, statuses, commit_times = cluster.get_epoch(), Queue(), [], [time.monotonic()]

    def commit_repeatedly():
        while other.write_range(0, bytes(BLOCK_SIZE)) == "ok":
            commit_times.append(time.monotonic())
            time.sleep(0.02)

    start_thread(commit_repeatedly)
    data, completion_times = os.urandom(BLOCK_SIZE), [time.monotonic()]
    for index in range(write_count):
        assert volume.submit_write(queue, 2 * index * BLOCK_SIZE + 512, data) == "ok"
    while len(statuses) < write_count and time.monotonic() < completion_times[0] + 35:
        if completed := queue.poll_completions(0.1):
            statuses += completed
            completion_times.append(time.monotonic())

    def get_longest_gap(times):
        times = [*times, time.monotonic()]
        return max(later - earlier for earlier, later in zip(times, times[1:]))

    summary = (f"{statuses.count('ok')} of {write_count} writes in"
               f" {time.monotonic() - completion_times[0]:.1f} s, no completion for"
               f" {get_longest_gap(completion_times):.1f} s, a commit of another volume that took"
               f" {get_longest_gap(commit_times):.1f} s")
    assert set(statuses) == {"ok"}, summary
    failover_count = cluster.get_epoch() - epoch
    check_outcome(statuses == ["ok"] * write_count and failover_count == 0,
                  f"expected all writes and no failover; got {failover_count} failovers, {summary}")
