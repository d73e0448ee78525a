"""Failovers and catch-ups on slow disks or links."""

import os
import signal
import time

import pytest

from testbed.client import Volume, fill_range, write_in_parallel
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.conditions import wait_for_empty_logs, wait_for_idle_disks
from testbed.disks import FaultyDisk, list_free_mib, move_to_disk
from testbed.loads import PageLoad, Probe, create_serving_chunks, start_write_probe
from testbed.network import Network, become_client, remove_bandwidth_limits
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.store_files import corrupt_block
from testbed.timing import measure_call, poll_until
from testbed.units import BLOCK_SIZE, CHUNK_SIZE, GIB, KIB, MIB, PAGE_SIZE


def prepare_used_chunk(cluster, disk_latency, used_bytes):
    """Write one block in every 2 MiB of `used_bytes`, then give all disks `disk_latency`."""
    cluster.create_volume()
    writer = Volume(is_writer=True, timeout_s=300)
    write_in_parallel(writer, range(0, used_bytes, 2 * MIB), BLOCK_SIZE)
    wait_for_empty_logs(cluster)
    cluster.restart_as_children(options={"injection.disk_latency": disk_latency})
    return writer


def test_block_recount_after_crash_stalls_writes():
    """K87: on 10 ms disks, the chunkservers are killed during a checkpoint of a chunk with data in
    every 2 MiB. Control: data in 100 MiB only."""
    write_bytes = 64 * KIB
    cluster = start_cluster("--network-threads", "0")
    writer = prepare_used_chunk(cluster, "10ms", 100 * MIB if IS_CONTROL else CHUNK_SIZE)
    probes = [
        start_write_probe(writer, index * 8 * MIB, write_bytes, interval_s=0, span_bytes=8 * MIB)
        for index in range(6)
    ]
    names = cluster.list_names("chunkserver")

    def get_stall():
        return max(probe.get_longest_wait_s() for probe in probes)

    # A crash between two checkpoints is harmless, so up to three are tried.
    for crash_count in range(1, 4):
        time.sleep(4)
        for name in names:
            os.kill(cluster.get_pid(name), signal.SIGKILL)
        for name in names:
            cluster.kill_node(name)
            cluster.start_child_node(name)
        time.sleep(10)
        write_count = probes[0].success_count
        poll_until(lambda: probes[0].success_count > write_count, 70)
        if get_stall() > 15:
            break
    summary = (
        f"expected a write stall of at most 15 s; got {get_stall():.1f} s after"
        f" {crash_count} crashes"
    )
    check_outcome(get_stall() <= 15, summary)


def test_copy_scan_causes_endless_failovers():
    """K87: on 20 ms disks, a backup of a chunk with data in every 2 MiB is absent for 8 s under
    load. Control: data in 20 MiB only."""
    write_bytes = 64 * KIB
    cluster = start_cluster("--network-threads", "0")
    writer = prepare_used_chunk(cluster, "20ms", 20 * MIB if IS_CONTROL else CHUNK_SIZE)
    probes = [
        start_write_probe(writer, index * MIB, write_bytes, interval_s=0, span_bytes=MIB)
        for index in range(6)
    ]

    def get_written_mib():
        return sum(probe.success_count for probe in probes) * write_bytes / MIB

    backup = cluster.get_backups()[0]
    cluster.stop_node(backup)
    time.sleep(8)
    first_epoch, first_written_mib, start_time = (
        cluster.get_epoch(), get_written_mib(), time.monotonic(),
    )
    cluster.start_child_node(backup)
    is_healthy = poll_until(cluster.is_healthy, 90, 1)
    elapsed_s, failover_count = time.monotonic() - start_time, cluster.get_epoch() - first_epoch
    stall_s = max(probe.get_longest_wait_s() for probe in probes)
    summary = (
        f"expected the backup to catch up, with no failover; got healthy={is_healthy} after"
        f" {elapsed_s:.0f} s, {failover_count} new epochs, a write stall of {stall_s:.1f} s,"
        f" {(get_written_mib() - first_written_mib) / elapsed_s:.1f} MiB/s instead of"
        f" {first_written_mib / 8:.1f}, and {cluster.get_status_field('operations')}"
    )
    check_outcome(is_healthy and failover_count == 0 and stall_s <= 15, summary)


def test_slow_seals_never_finish():
    """K22: a chunk needs a new epoch while each disk operation takes 550 ms. Control: 300 ms."""
    cluster = start_cluster("--log-size", "8MiB")
    cluster.create_volume()
    volume = Volume(is_writer=True, timeout_s=45)
    volume.write_checked(0, bytes(4 * KIB))
    names = cluster.list_chunks()[0]["replicas"]
    for name in names:
        cluster.kill_node(name)
        cluster.set_node_option(name, "injection.disk_latency", "300ms" if IS_CONTROL else "550ms")
    assert poll_until(lambda: cluster.query_json("status").get("live_node_count") == 0)
    for name in names:
        cluster.start_child_node(name)
    assert poll_until(lambda: cluster.query_json("status").get("live_node_count") == 3)
    first_epoch, start_time = cluster.get_epoch(), time.monotonic()
    status = volume.write_range(0, bytes(4 * KIB))
    stall_s = time.monotonic() - start_time
    check_outcome(
        status == "ok" and stall_s <= 15,
        "expected a write within 15 s of the start of all three members; got"
        f" {status[:7]!r} after {stall_s:.1f} s and {cluster.get_epoch() - first_epoch} new"
        " epochs",
    )


def test_hung_recovery_source_holds_epoch():
    """K21: a lagging member holds the grant and copies from the old primary, whose disk then hangs.
    The third member returns. Control: the old primary is killed."""
    cluster = start_cluster()
    source, backup, lagging_backup = "chunkserver-1", "chunkserver-2", "chunkserver-3"
    disk = FaultyDisk(cluster, source, 1024)
    network = Network(cluster)
    cluster.create_volume()
    become_client("writer")
    volume = Volume(is_writer=True, timeout_s=70)
    cluster.wait_until_healthy()
    cluster.kill_node(lagging_backup)
    fill_range(volume, 240 * MIB)
    network.limit_bandwidth(25, [source, backup])
    cluster.kill_node(backup)
    cluster.start_child_node(lagging_backup)
    volume.write_checked(0, bytes(4 * KIB))
    network.cut_links(source, cluster.list_names("controller"))
    assert poll_until(lambda: cluster.get_primary() == lagging_backup)
    time.sleep(15)  # Steps of the copy time out on the slow link.
    if IS_CONTROL:
        cluster.kill_node(source)
    else:
        disk.server.send_signal(signal.SIGSTOP)
    remove_bandwidth_limits()
    cluster.start_child_node(backup)
    status, stall_s = measure_call(volume.write_range, 0, bytes(4 * KIB))
    check_outcome(
        status == "ok" and stall_s <= 15,
        "expected a write within 15 s of the third member's start; got "
        f"{status[:7]!r} after {stall_s:.1f} s",
    )


def test_catch_up_never_converges():
    """K25: with logs of 4 MiB and 1,000 writes/s, a backup with a 60 ms disk is absent for 3 s.
    Control: logs of 256 MiB."""
    cluster = start_cluster("--log-size", "256MiB" if IS_CONTROL else "4MiB")
    cluster.create_volume()
    load = PageLoad(Volume(is_writer=True), rate=1000, region_size=64 * MIB)
    backup = cluster.get_backups()[0]
    cluster.kill_node(backup)
    cluster.set_node_option(backup, "injection.disk_latency", "60ms")
    time.sleep(3)
    cluster.start_child_node(backup)
    start_time, first_count = time.monotonic(), load.success_count
    is_healthy = poll_until(cluster.is_healthy, 60, 0.5)
    duration_s = time.monotonic() - start_time
    check_outcome(
        is_healthy,
        f"expected three replicas in sync within 60 s; got healthy = {is_healthy} after"
        f" {duration_s:.1f} s at {(load.success_count - first_count) / duration_s:.0f} writes/s",
    )


@pytest.mark.parametrize("variant", ["primary-restarts", "only-lagging-reaches-controller"])
def test_second_failure_waits_for_copy(variant):
    """K19, K20: one backup copies 320 MiB at 100 Mbit/s, and the other is killed. The primary
    restarts, or is cut off from the controllers. Control: a copy of 4 MiB."""
    cluster = start_cluster()
    network = Network(cluster)
    cluster.create_volume()
    become_client("writer")
    volume = Volume(is_writer=True, timeout_s=100)
    cluster.wait_until_healthy()
    primary, (backup, lagging_backup) = cluster.get_primary(), cluster.get_backups()
    cluster.kill_node(lagging_backup)
    fill_range(volume, 4 * MIB if IS_CONTROL else 320 * MIB)
    wait_for_idle_disks(cluster)
    if cluster.get_primary() == backup:
        primary, backup = backup, primary
    network.limit_bandwidth(100)
    cluster.start_child_node(lagging_backup)
    time.sleep(1.5)
    probe = Probe(lambda: volume.write_range(GIB, os.urandom(16 * KIB)))
    if variant == "only-lagging-reaches-controller":
        cluster.kill_node(backup)
        network.cut_links(primary, cluster.list_names("controller"))
        time.sleep(11)
    else:
        cluster.kill_node(primary)
        cluster.kill_node(backup)
        cluster.start_child_node(primary)
    probe.wait_for_successes(20, 80)
    stall_s = probe.get_longest_wait_s()
    check_outcome(
        stall_s <= 15, f"expected no write to wait over 15 s; got a wait of {stall_s:.1f} s"
    )


def test_overwritten_damage_disables_floors():
    """K99: a backup's copy meets a corrupt block that a client has overwritten since, and the other
    backup then dies. Control: the block is not overwritten."""
    damaged_offset = 80 * MIB
    cluster = start_cluster("--network-threads", "0")
    network = Network(cluster)
    cluster.create_volume()
    writer = Volume(is_writer=True, timeout_s=120)
    primary, (lagging, other) = cluster.get_primary(), cluster.get_backups()
    cluster.stop_node(lagging)
    write_in_parallel(writer, range(0, 480 * MIB, MIB), MIB, 4)
    corrupt_block(cluster, primary, damaged_offset)
    network.limit_link_bandwidth(primary, lagging, 100)
    cluster.start_child_node(lagging)
    assert poll_until(lambda: cluster.get_status_field("operations")), "no copy began"
    write_in_parallel(writer, [0 if IS_CONTROL else damaged_offset], 4096)
    time.sleep(12)
    cluster.kill_node(other)
    status, stall_s = measure_call(writer.write_range, 0, bytes(4096))
    summary = (
        f"expected a write stall of at most 15 s; got '{status}' after {stall_s:.1f} s, and "
        f"{cluster.read_log(lagging).count('acknowledging writes above')} floors"
    )
    check_outcome(status == "ok" and stall_s <= 15, summary)


def test_new_leader_grants_lagging_replica():
    """K124: a backup fetches 230 MiB at 100 Mbit/s when the primary and the leading controller are
    killed. Control: a standby instead of the leader."""
    cluster = start_cluster("--log-size", "1GiB")
    network = Network(cluster)
    cluster.create_volume(size="60GiB")
    volume = Volume(is_writer=True, timeout_s=100)
    cluster.wait_until_healthy()
    primary, lagging_backup = cluster.get_primary(), cluster.get_backups()[0]
    cluster.kill_node(lagging_backup)
    fill_range(volume, 230 * MIB, request_size=MIB)
    wait_for_idle_disks(cluster)
    leader = cluster.get_leader()
    network.limit_bandwidth(100)
    cluster.start_child_node(lagging_backup)
    assert poll_until(lambda: cluster.get_node_states()[lagging_backup]["state"] == "up")
    time.sleep(0.7)
    assert cluster.get_primary() == primary
    cluster.kill_node(
        next(name for name in cluster.list_names("controller") if (name != leader) == IS_CONTROL)
    )
    cluster.kill_node(primary)
    status, stall_s = measure_call(volume.write_range, GIB, os.urandom(16 * KIB))
    check_outcome(
        status == "ok" and stall_s <= 15,
        f"expected a write within 15 s; got {status[:7]!r} after {stall_s:.1f} s from"
        f" {cluster.get_primary()} (lagging: {lagging_backup})",
    )


def test_staged_records_fill_disk():
    """K232: a member with a log of 16 MiB and 130 MiB free misses a failover and 200 overwrites of
    8 MiB in all, which the logs of 1 GiB retain. Control: 40 overwrites."""
    cluster = start_cluster("--controllers", "1", "--network-threads", "0", "--log-size", "1GiB")
    small_node = CHUNKSERVERS[2]
    cluster.stop_node(small_node)
    cluster.replace_disk(small_node)
    cluster.set_node_option(small_node, "log_size", "16MiB")
    move_to_disk(cluster, small_node, 150)
    cluster.start_node(small_node)
    cluster.wait_until_healthy()
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, data = Volume(is_writer=True), os.urandom(MIB)
    wait_for_idle_disks(cluster)
    cluster.kill_node(small_node)
    for number in range(40 if IS_CONTROL else 200):
        volume.write_checked(number % 8 * MIB, data)
    primary = cluster.get_primary()
    cluster.stop_node(primary)
    cluster.start_node(primary)
    volume.write_checked(0, data)
    cluster.start_node(small_node)
    directory = cluster.get_data_directory(small_node)
    check_outcome(poll_until(cluster.is_healthy, 60, 1),
                  f"expected three replicas in sync within 60 s; got {list_free_mib([directory])}"
                  f" MiB free and {len(list(directory.glob('*.overflow')))} overflow files;"
                  f" status: {cluster.get_status_text()}")


def test_restart_after_new_epoch_forgets_floor():
    """K19: one backup misses 320 MiB, and the primary then restarts twice. Later both current
    members stop, and the two backups start, with links of 100 Mbit/s. Control: no new epoch."""
    cluster = start_cluster("--network-threads", 0)
    network = Network(cluster)
    volume = create_serving_chunks(cluster, 1)
    primary, lagging_backup = cluster.get_primary(), cluster.get_backups()[1]
    cluster.kill_node(lagging_backup)
    fill_range(volume, 320 * MIB)
    for _ in range(0 if IS_CONTROL else 2):
        primary = cluster.get_primary()
        cluster.stop_node(primary)
        cluster.start_child_node(primary)
        time.sleep(4)
    for _ in range(20):
        volume.write_checked(GIB, os.urandom(PAGE_SIZE))
        time.sleep(0.1)
    primary = cluster.get_primary()
    backup = next(name for name in cluster.get_backups() if name != lagging_backup)
    network.limit_bandwidth(100)
    cluster.kill_nodes([primary, backup])
    cluster.start_child_node(backup)
    cluster.start_child_node(lagging_backup)
    status, stall_s = measure_call(volume.write_range, GIB, os.urandom(PAGE_SIZE))
    check_outcome(status == "ok" and stall_s <= 15,
                  f"expected a write within 15 s; got {status[:7]!r} after {stall_s:.1f} s")
