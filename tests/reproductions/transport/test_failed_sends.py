"""Connections that fail while a frame is partly sent."""

import contextlib
import os
import random
import signal
import time
from pathlib import Path

import pytest

from testbed.client import Volume
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.loads import Probe, create_serving_chunks
from testbed.network import (
    filter_packets, isolate_node, match_ports, read_loopback_bytes, set_ethernet_mtu)
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import start_python, start_thread
from testbed.timing import poll_until
from testbed.units import CHUNK_SIZE, KIB, MIB, STALL_BOUND_S

MAX_SMALL_PAYLOAD_SIZE = 128 * KIB
# The default on a machine with five or more cores.
CLUSTER_FLAGS = ("--controllers", "1", "--network-threads", "3")
PARTITION_S = 4
LARGE_READ_SIZE = 2 * MIB


def start_serial_writer(volume, write_size, chunk_index=0, interval_s=0.02):
    data, base = os.urandom(write_size), chunk_index * CHUNK_SIZE
    return Probe(
        lambda: volume.write_range(base + random.randrange(4) * write_size, data), interval_s
    )


@contextlib.contextmanager
def remove_backup(cluster, name, variant):
    if variant == "isolate":
        with isolate_node(name):
            yield
        return
    pid = cluster.get_pid(name)
    os.kill(pid, signal.SIGSTOP if variant == "pause" else signal.SIGKILL)
    try:
        yield
    finally:
        if variant == "pause":
            os.kill(pid, signal.SIGCONT)
        else:
            cluster.kill_node(name)
            cluster.start_child_node(name)


@pytest.mark.parametrize("variant", ["isolate", "pause", "kill"])
def test_lost_backup_during_bulk_write_stalls_chunk(variant):
    """K17, K18: a backup is isolated, paused or killed while the primary has sent it part of a
    frame. The primary also serves idle chunks, so its lanes stay open. Control: writes of 128
    KiB."""
    observation_s = 25
    max_attempt_count = 8
    cluster = start_cluster(*CLUSTER_FLAGS)
    set_ethernet_mtu()
    cluster.restart_as_children()
    volume = create_serving_chunks(cluster, 9)
    # A paused or killed backup's kernel has accepted several MiB.
    write_size = (
        MAX_SMALL_PAYLOAD_SIZE if IS_CONTROL else 8 * MIB if variant != "isolate" else 512 * KIB
    )
    writers = [start_serial_writer(volume, write_size, interval_s=0.005) for _ in range(2)]
    for attempt in range(1, (3 if IS_CONTROL else max_attempt_count) + 1):
        time.sleep(0.5)
        cluster.wait_until_healthy()
        backup = cluster.get_backups()[attempt % 2]
        with remove_backup(cluster, backup, variant):
            if poll_until(lambda: time.monotonic() - writers[0].success_time > 1, 4.5):
                poll_until(lambda: time.monotonic() - writers[0].success_time < 1, observation_s)
            time.sleep(1)
            stall_s = writers[0].get_longest_wait_s()
        if stall_s > STALL_BOUND_S:
            break
    summary = (
        f"expected a write stall of at most {STALL_BOUND_S} s with only {backup} absent, got"
        f" {stall_s:.1f} s after attempt {attempt};"
        f" {cluster.count_log_lines('recovery makes no progress')} epochs ended with 'recovery"
        " makes no progress'"
    )
    assert not any(writer.errors for writer in writers)
    check_outcome(stall_s <= STALL_BOUND_S, summary)


def test_short_partition_during_bulk_write_leaves_chunks_degraded():
    """K17, K18: a chunkserver is isolated for just over the TCP user timeout, under writes of 512
    KiB. Control: writes of 128 KiB."""
    partition_s = 3.2
    catch_up_timeout_s = 40
    max_attempt_count = 8
    cluster = start_cluster(*CLUSTER_FLAGS)
    set_ethernet_mtu()
    cluster.restart_as_children()
    volume = create_serving_chunks(cluster, 9)
    writers = [
        start_serial_writer(
            volume, MAX_SMALL_PAYLOAD_SIZE if IS_CONTROL else 512 * KIB, chunk_index,
            interval_s=0.01,
        )
        for chunk_index in range(3)
    ]
    for attempt in range(1, (3 if IS_CONTROL else max_attempt_count) + 1):
        time.sleep(0.5)
        isolated_node = cluster.get_primary()
        with isolate_node(isolated_node):
            time.sleep(partition_s)
        time.sleep(3)
        is_healthy = poll_until(cluster.is_healthy, catch_up_timeout_s)
        if not is_healthy:
            break
    assert not any(writer.errors for writer in writers)
    summary = (
        f"expected all replicas in sync within {catch_up_timeout_s} s of a partition of"
        f" {isolated_node}; after attempt {attempt}: {cluster.get_status_text()}"
    )
    check_outcome(is_healthy, summary)


def write_missed_range(volume, size):
    data = os.urandom(MAX_SMALL_PAYLOAD_SIZE)
    for offset in range(0, size, len(data)):
        volume.write_checked(offset, data)


def interrupt_fetch(cluster, volume, backup):
    """The backup fetches 3 MiB from the primary's log, and is cut off after 100 kB of that."""
    port = cluster.get_port(backup)
    with contextlib.ExitStack() as second_partition:
        with isolate_node(backup):
            time.sleep(PARTITION_S)
            write_missed_range(volume, 3 * MIB)
            if not IS_CONTROL:
                second_partition.enter_context(
                    filter_packets("second", f"tcp dport {port} quota over 100 kbytes")
                )
        if IS_CONTROL:
            time.sleep(1)
            cluster.wait_until_healthy()
            second_partition.enter_context(filter_packets("second", f"tcp dport {port}"))
        time.sleep(PARTITION_S + 1)


def interrupt_copy(cluster, volume, backup):
    """The backup copies 192 MiB from the primary's image, and is cut off after 32 MiB of that."""
    with isolate_node(backup):
        time.sleep(1.5)
        write_missed_range(volume, 192 * MIB)
        start_bytes = read_loopback_bytes()
    assert poll_until(
        lambda: read_loopback_bytes() > start_bytes + 32 * MIB, interval_s=0.001
    ), f"{backup} began no copy"
    if IS_CONTROL:
        cluster.wait_until_healthy()
    with isolate_node(backup):
        time.sleep(PARTITION_S)


@pytest.mark.parametrize("variant", ["fetch", "copy"])
def test_partition_during_catch_up_leaves_replica_stale(variant):
    """K17, K18: a backup is isolated for 4 s while it fetches records or copies blocks. Control: it
    has caught up before."""
    catch_up_timeout_s = 40
    max_attempt_count = 4
    cluster = start_cluster(*CLUSTER_FLAGS)
    set_ethernet_mtu()
    cluster.restart_as_children()
    volume = create_serving_chunks(cluster, 9)
    writers = [
        start_serial_writer(volume, 512, chunk_index, interval_s=0.2) for chunk_index in range(9)
    ]
    for attempt in range(1, (2 if IS_CONTROL else max_attempt_count) + 1):
        backup = cluster.get_backups()[0]
        (interrupt_copy if variant == "copy" else interrupt_fetch)(cluster, volume, backup)
        is_healthy = poll_until(cluster.is_healthy, catch_up_timeout_s)
        if not is_healthy:
            break
    assert not any(writer.errors for writer in writers)
    summary = (
        f"expected all replicas in sync within {catch_up_timeout_s} s of a partition of {backup};"
        f" after attempt {attempt}: {cluster.get_status_text()}"
    )
    check_outcome(is_healthy, summary)


def test_sender_spins_after_receiver_dies_in_copy():
    """K17, K18: a chunkserver is killed while it catches up on 12 chunks, and starts again.
    Control: it has caught up before."""
    round_count = 15
    cluster = start_cluster("--network-threads", "3")
    cluster.create_volume("db", "120GiB")
    writer = Volume(is_writer=True)
    for round_index in range(round_count):
        cluster.wait_until_healthy()
        name = CHUNKSERVERS[0]
        cluster.kill_node(name)
        for index in range(24):
            writer.write_checked(
                index % 12 * CHUNK_SIZE + index * 4 * MIB, bytes([round_index + 1]) * 4 * MIB
            )
        start_byte_count = read_loopback_bytes()
        cluster.start_child_node(name)
        threshold_bytes = start_byte_count + random.randrange(4 * MIB, 40 * MIB)
        assert poll_until(
            lambda: read_loopback_bytes() > threshold_bytes, interval_s=0.0002
        ), "the copy did not begin"
        if IS_CONTROL:
            cluster.wait_until_healthy()
        cluster.kill_node(name)
        cluster.start_child_node(name)
        check_outcome(
            poll_until(cluster.is_healthy, 30),
            f"expected 96 MiB to be copied within 30 s; in round {round_index + 1}:"
            f" {cluster.get_status_text()}",
        )


def read_and_stop():
    """Stops itself while its read is in progress, so that the kill falls within the response."""
    volume = Volume()
    volume.read_range(0, MAX_SMALL_PAYLOAD_SIZE + 1)
    if not IS_CONTROL:
        start_thread(volume.read_range, 0, LARGE_READ_SIZE)
    time.sleep(random.uniform(0.0005, 0.002))
    os.kill(os.getpid(), signal.SIGSTOP)


@pytest.mark.parametrize("variant", ["administrator", "reader-credential"])
def test_killed_reader_blocks_bulk_requests(variant):
    """K17, K18: a reader is killed while the primary has sent it part of a response. Control: it is
    idle."""
    request_timeout_s = 20
    max_latency_s = 1.9
    max_attempt_count = 20
    cluster = start_cluster(*CLUSTER_FLAGS)
    set_ethernet_mtu()
    writer = create_serving_chunks(cluster, 1)
    data = os.urandom(LARGE_READ_SIZE)
    writer.write_checked(0, data)
    if variant == "reader-credential":
        bundle_directory = cluster.root / "reader"
        cluster.run(
            "credentials", "issue", "--role", "reader", "--volume", "db", "--dir",
            cluster.directory / "credentials", "--output", bundle_directory,
        )
        os.environ["CLEAT_CONFIG"] = str(next(bundle_directory.glob("*.toml")))
    observer = Volume(timeout_s=request_timeout_s)
    for attempt in range(1, max_attempt_count + 1):
        reader = start_python(f"import {__name__}; {__name__}.read_and_stop()")
        assert poll_until(
            lambda: "State:\tT" in Path(f"/proc/{reader.pid}/status").read_text()
        ), "the reader did not stop"
        time.sleep(0.05)
        reader.kill()
        reader.wait()
        time.sleep(0.3)
        start_time = time.monotonic()
        status, _ = observer.read_range(0, LARGE_READ_SIZE)
        latency_s = time.monotonic() - start_time
        if latency_s > max_latency_s:
            break
    summary = (
        f"expected another reader's read of {LARGE_READ_SIZE} bytes to succeed within"
        f" {max_latency_s} s after {attempt} killed readers, got '{status}' after {latency_s:.1f} s"
    )
    check_outcome(status == "ok" and latency_s <= max_latency_s, summary)


def test_short_partition_during_bulk_write_stalls_client():
    """K17, K18: the writer is cut off for 3 s while it has sent part of a write of 8 MiB. Control:
    writes of 128 KiB."""
    partition_s = 3
    recovery_timeout_s = 5
    max_attempt_count = 15
    cluster = start_cluster(*CLUSTER_FLAGS)
    set_ethernet_mtu()
    cluster.restart_as_children()
    volume = create_serving_chunks(cluster, 9)
    condition = f"meta skgid {os.getgid()} {match_ports(cluster, 'chunkserver')}"
    writer = start_serial_writer(
        volume, MAX_SMALL_PAYLOAD_SIZE if IS_CONTROL else 8 * MIB, interval_s=0.1
    )
    for attempt in range(1, (3 if IS_CONTROL else max_attempt_count) + 1):
        time.sleep(0.5)
        with filter_packets(
            "client", f"{condition} quota over {100 if IS_CONTROL else 1000} kbytes"
        ):
            time.sleep(partition_s)
        heal_time = time.monotonic()
        has_resumed = poll_until(lambda: writer.success_time > heal_time, recovery_timeout_s)
        log_step(f"attempt {attempt} waited {time.monotonic() - heal_time:.1f} s")
        if not has_resumed:
            break
    summary = (
        f"expected writes to resume within {recovery_timeout_s} s of the partition's end, got"
        f" has_resumed={has_resumed} and a longest stall of {writer.get_longest_wait_s():.1f} s"
        f" after attempt {attempt}"
    )
    assert not writer.errors
    check_outcome(has_resumed, summary)
