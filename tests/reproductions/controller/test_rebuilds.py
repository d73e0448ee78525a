"""Chunks that must return to three copies."""

import os
import random
import signal
import time

import nbd
import pytest

from harness.command import run_program
from testbed.client import Volume, write_in_parallel
from testbed.cluster import start_cluster
from testbed.conditions import is_ready, wait_for_empty_logs
from testbed.disks import restart_on_disk
from testbed.loads import PageLoad, Probe
from testbed.nbd_client import connect_nbd, export_volume
from testbed.network import Network
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.timing import poll_until
from testbed.units import CHUNK_SIZE, GIB, KIB, MIB, PAGE_SIZE


def test_unavailable_chunks_hold_copy_slots():
    """K97: a second node fails during the rebuild of a first, so the chunks that are being copied
    become unavailable. Control: before any copy begins."""
    chunk_count = 48
    max_copy_count = 2
    cluster = start_cluster(
        "--network-threads", "0", "--chunkservers", "6", "--log-size", "16MiB",
        "--balance-interval", "1h", "--rebuild-delay", "2s", "--copy-rate", "8MiB",
        "--max-copies-per-node", max_copy_count,
    )
    cluster.create_volume(size=f"{10 * chunk_count}GiB")
    writer = Volume(is_writer=True)
    write_in_parallel(
        writer,
        [
            index * CHUNK_SIZE + offset
            for offset in range(0, 5 * MIB, MIB)
            for index in range(chunk_count)
        ],
        MIB,
    )
    assert poll_until(
        lambda: all(chunk["allocated_bytes"] >= 5 * MIB for chunk in cluster.list_chunks()),
        interval_s=0.5,
    )
    first, second = "chunkserver-1", "chunkserver-2"
    cluster.kill_node(first)
    second_pid = cluster.get_pid(second)
    if not IS_CONTROL:
        # Until the second node is a member of every chunk that is being copied.
        def count_copies():
            return sum(
                bool(chunk["learners"]) and second in chunk["replicas"]
                for chunk in cluster.list_chunks()
            )

        assert poll_until(
            lambda: count_copies() >= max_copy_count, interval_s=0.02
        ), "the rebuild had no such moment"
    os.kill(second_pid, signal.SIGKILL)

    def list_degraded():
        return [
            chunk["index"]
            for chunk in cluster.list_chunks()
            if (first in chunk["replicas"]) != (second in chunk["replicas"])
        ]

    start_time = time.monotonic()
    is_rebuilt = poll_until(lambda: not list_degraded(), 70, 1)
    log_step(
        cluster.get_status_text(), [chunk for chunk in cluster.list_chunks() if chunk["learners"]]
    )
    summary = (
        "expected every chunk with two live replicas to be rebuilt; got"
        f" {len(list_degraded())} that are not after {time.monotonic() - start_time:.0f} s, and"
        f" {cluster.get_status_field('operations')[-2:]}"
    )
    check_outcome(is_rebuilt, summary)


def test_hung_rebuild_target_is_never_replaced():
    """K97: the disk of a rebuild's target hangs, and another spare node exists. Control: the
    target's process is paused."""
    cluster = start_cluster(
        "--network-threads", "0", "--chunkservers", "5", "--racks", "5", "--rebuild-delay", "3s",
        "--copy-rate", "4MiB", "--balance-interval", "1h", "--log-size", "16MiB",
    )
    cluster.create_volume()
    write_in_parallel(Volume(is_writer=True), range(0, 32 * MIB, MIB), MIB)
    spare_nodes = sorted(
        set(cluster.list_names("chunkserver")) - set(cluster.list_chunks()[0]["replicas"])
    )
    disks = {name: restart_on_disk(cluster, name, 256, "ext4") for name in spare_nodes}
    cluster.wait_until_healthy()
    cluster.kill_node(cluster.get_backups()[0])
    assert poll_until(lambda: cluster.list_chunks()[0]["learners"]), "no rebuild began"
    target = cluster.list_chunks()[0]["learners"][0]
    target_pid = cluster.get_pid(target)
    if IS_CONTROL:
        os.kill(target_pid, signal.SIGSTOP)
    else:
        run_program("fsfreeze", "-f", disks[target])
    start_time = time.monotonic()
    is_rebuilt = poll_until(lambda: cluster.list_chunks()[0]["healthy"], 90, 1)
    chunk, node = cluster.list_chunks()[0], cluster.get_node_states()[target]
    log_step(cluster.get_status_text())
    os.kill(target_pid, signal.SIGCONT)
    summary = (
        f"expected three replicas in sync within 90 s, with the spare nodes {spare_nodes}; got"
        f" {chunk['in_sync']} and the learners {chunk['learners']} after"
        f" {time.monotonic() - start_time:.0f} s; the disk state of {target} is"
        f" {node['disk_state']}"
    )
    check_outcome(is_rebuilt, summary)


@pytest.mark.parametrize("variant", ["cut-off", "crash-loop"])
def test_unusable_node_is_never_rebuilt(variant):
    """K97: a member reaches only the controllers, or is killed after each registration. Its rack
    has a spare node. Control: it is killed once."""
    is_crash_loop = variant == "crash-loop" and not IS_CONTROL
    rebuild_delay_s = 8
    observation_s = 64
    cluster = start_cluster(
        "--chunkservers", "4", "--controllers", "1", "--rebuild-delay", f"{rebuild_delay_s}s"
    )
    network = Network(cluster)
    cluster.create_volume()
    cluster.wait_until_healthy()
    rack_names = {"chunkserver-1", "chunkserver-4"}
    (name,), (spare_name,) = rack_names & set(
        cluster.list_chunks()[0]["replicas"]
    ), rack_names - set(cluster.list_chunks()[0]["replicas"])
    writer = Volume(is_writer=True)
    probe = Probe(
        lambda: writer.write_range(random.randrange(4096) * 16 * KIB, os.urandom(16 * KIB))
    )
    if is_crash_loop or IS_CONTROL:
        cluster.kill_node(name)
    else:
        network.cut_links(name, cluster.list_names("chunkserver"))

    def count_registrations():
        return cluster.read_log("controller-1").count(f"node {name} registered")

    start_time, restart_count = time.monotonic(), 0
    while (
        time.monotonic() - start_time < observation_s
        and spare_name not in cluster.list_chunks()[0]["in_sync"]
    ):
        time.sleep(2)
        if is_crash_loop:
            registration_count = count_registrations()
            cluster.start_child_node(name)
            assert poll_until(
                lambda: count_registrations() > registration_count, interval_s=0.001
            ), f"{name} did not register"
            cluster.kill_node(name)
            restart_count += 1
    in_sync, status = cluster.list_chunks()[0]["in_sync"], cluster.query_json("status")
    check_outcome(
        spare_name in in_sync,
        f"expected a rebuild on {spare_name} after {rebuild_delay_s} s; got {in_sync} in sync"
        f" after {time.monotonic() - start_time:.0f} s, {restart_count} restarts and"
        f" {probe.success_count} writes; status: {status['reasons'] + status['warnings']}",
    )


def test_zero_copy_rate_never_rebuilds():
    """K103: a node whose disk is replaced has a `copy_rate` of 0. Control: the default."""
    node = "chunkserver-1"
    rebuild_timeout_s = 40
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume()
    volume = Volume(is_writer=True)
    for offset in range(0, 64 * MIB, MIB):
        volume.write_checked(offset, os.urandom(MIB))
    cluster.wait_until_healthy()
    cluster.stop_node(node)
    cluster.replace_disk(node)
    if not IS_CONTROL:
        cluster.set_node_option(node, "copy_rate", "0")
    cluster.start_child_node(node)
    assert poll_until(lambda: cluster.child_nodes[node].poll() or is_ready(cluster, node))
    if cluster.child_nodes[node].poll() == 1 and "copy_rate" in cluster.get_log_tail(node, 1):
        log_step("expected a refusal or a rebuild, got a refusal that names copy_rate")
        return
    is_rebuilt = poll_until(cluster.is_healthy, rebuild_timeout_s, 1)
    check_outcome(
        is_rebuilt,
        f"expected a refusal or a rebuild of 64 MiB within {rebuild_timeout_s} s, got"
        f" {cluster.get_status_text()[-400:]}",
    )


def count_allocated_bytes(uri):
    handle, extents = nbd.NBD(), []
    handle.add_meta_context("base:allocation")
    handle.connect_uri(uri)
    while (offset := GIB + sum(extents[::2])) < 10 * GIB:
        handle.block_status(
            min(GIB, 10 * GIB - offset), offset,
            lambda context, start, entries, error: extents.extend(entries),
        )
    return sum(
        length for length, flags in zip(extents[::2], extents[1::2]) if not flags & nbd.STATE_HOLE
    )


def test_copy_turns_discard_into_allocation():
    """K114: a backup copies blocks while the client trims 9 GiB that it never wrote, and later
    becomes the primary. Control: trims only after each catch-up."""
    cluster = start_cluster("--disk-latency", "10ms")
    cluster.create_volume()
    cluster.wait_until_healthy()
    uri, data = export_volume(cluster), os.urandom(MIB)
    handle = connect_nbd(uri)

    def trim_unwritten_range():
        for index in range(1, 10):
            handle.aio_trim(GIB, index * GIB)
        while handle.aio_in_flight():
            handle.poll(-1)

    backups = cluster.get_backups()
    for name in backups * 3:
        cluster.kill_node(name)
        for index in range(48):
            handle.pwrite(data, index * MIB)
        cluster.set_node_option(name, "copy_rate", "32MiB")
        cluster.start_child_node(name)
        deadline = time.monotonic() + 4
        while time.monotonic() < deadline:
            for index in range(2):
                handle.aio_pwrite(data, random.randrange(48) * MIB)
            handle.pwrite(data, 0)
            if not IS_CONTROL:
                trim_unwritten_range()
        cluster.wait_until_healthy()
        trim_unwritten_range()
        log_step(
            name,
            [path.stat().st_blocks // 2048 for path in cluster.directory.glob("*/data/*.image")],
        )
    before_bytes = count_allocated_bytes(uri)
    cluster.stop_node(cluster.get_primary())
    after_bytes = count_allocated_bytes(uri)
    check_outcome(
        before_bytes == after_bytes == 0,
        "expected no allocated bytes in the 9 GiB that were never written; got "
        f"{before_bytes // MIB} MiB before the handover and {after_bytes // MIB} MiB after it",
    )


def test_learner_never_starts_under_load():
    """K123: after one handover, a backup's disk is replaced under 1,000 writes/s to a chunk with
    data in every 2 MiB. Control: no handover."""
    cluster = start_cluster("--log-size", "64MiB", "--disk-latency", "1ms")
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume = Volume(is_writer=True)
    write_in_parallel(volume, range(0, CHUNK_SIZE, 2 * MIB), PAGE_SIZE)
    wait_for_empty_logs(cluster)
    if not IS_CONTROL:
        primary = cluster.get_primary()
        cluster.stop_node(primary)
        cluster.try_start_node(primary)
        cluster.wait_until_healthy()

    PageLoad(volume, 1000, CHUNK_SIZE, stride=2 * MIB)
    backup = cluster.get_backups()[0]
    cluster.kill_node(backup)
    cluster.replace_disk(backup)
    cluster.try_start_node(backup)
    is_healthy = poll_until(cluster.is_healthy, 70, 3)
    check_outcome(
        is_healthy,
        f"expected three replicas in sync within 70 s; got {cluster.get_status_text()[-250:]}",
    )


def test_stalled_rebuild_target_is_kept():
    """K97: the links between a rebuild's target and its peers pass only small packets. Another
    spare node exists. Control: they pass no packet."""
    cluster = start_cluster(
        "--controllers", "1", "--network-threads", "0", "--chunkservers", "5", "--racks", "5",
        "--rebuild-delay", "3s", "--copy-rate", "4MiB", "--balance-interval", "1h",
        "--log-size", "16MiB",
    )
    network = Network(cluster)
    cluster.create_volume()
    cluster.wait_until_healthy()
    write_in_parallel(Volume(is_writer=True), range(0, 32 * MIB, MIB), MIB)
    wait_for_empty_logs(cluster)
    cluster.kill_node(cluster.get_backups()[0])
    assert poll_until(lambda: cluster.list_chunks()[0]["learners"]), "no rebuild began"
    target = cluster.list_chunks()[0]["learners"][0]
    network.cut_links(
        target, cluster.list_names("chunkserver"), "" if IS_CONTROL else "meta length > 1000"
    )
    is_rebuilt = poll_until(lambda: cluster.list_chunks()[0]["healthy"], 120, 1)
    check_outcome(
        is_rebuilt,
        f"expected three replicas in sync within 120 s; got {cluster.get_status_text()[-300:]}",
    )
