"""Requests that outlast a timeout although nothing has failed."""

import contextlib
import os
import re
import signal
import threading
import time

import pytest

from harness.command import run_program
from testbed.client import Queue, Volume, fill_range, write_in_parallel
from testbed.cluster import get_group_id, start_cluster
from testbed.conditions import wait_for_empty_logs
from testbed.loads import ModelLoad, Probe, create_serving_chunks
from testbed.nbd_client import (
    connect_nbd, export_volume, make_buffer, start_nbd_server, wait_for_command)
from testbed.network import (
    Network, become_client, limit_client_bandwidth, match_ports, set_ethernet_mtu)
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import start_thread
from testbed.timing import measure_call
from testbed.units import CHUNK_SIZE, GIB, KIB, MIB


@pytest.mark.parametrize("variant", ["read", "write"])
def test_large_request_never_completes_on_slow_link(variant):
    """K86: a request of 32 MiB needs 2.7 s on a link of 100 Mbit/s. Control: 200 Mbit/s."""
    cluster = start_cluster("--log-size", "256MiB")
    cluster.create_volume()
    cluster.wait_until_healthy()
    limit_client_bandwidth(f"meta skgid {get_group_id('nbd')}", 200 if IS_CONTROL else 100)
    handle = connect_nbd(
        export_volume(cluster, "db", *([] if variant == "write" else ["--read-only"]))
    )
    small_s = measure_call(handle.pread, MIB, 0)[1]
    cookie = (handle.aio_pwrite if variant == "write" else handle.aio_pread)(
        make_buffer(32 * MIB), 0
    )
    result, duration_s = measure_call(wait_for_command, handle, cookie, 70)
    sent_bytes = int(
        re.search(r"Sent (\d+)", run_program("tc", "-s", "qdisc", "show", "dev", "lo").stdout)[1]
    )
    summary = (
        f"expected a reply after about 3 s (1 MiB took {small_s:.2f} s); got {result} after"
        f" {duration_s:.0f} s, and the chunk is in epoch {cluster.get_epoch()}, with"
        f" {sent_bytes // MIB} MiB of traffic"
    )
    check_outcome(result == "ok" and duration_s < 15, summary)


@pytest.mark.parametrize("variant", ["between-servers", "both-directions", "relay"])
def test_large_requests_advance_on_slow_paths(variant):
    """K86: requests of 32 MiB cross links of 80 Mbit/s between the chunkservers, as a read beside
    a write, or through a relay. Control: 10 Gbit/s."""
    cluster = start_cluster("--log-size", "256MiB")
    network = Network(cluster)
    cluster.create_volume()
    cluster.wait_until_healthy()
    become_client("reader")
    volume, data = Volume(is_writer=variant != "relay", timeout_s=40), os.urandom(32 * MIB)
    first_epoch, statuses = cluster.get_epoch(), []
    slow_names = ["reader"] if variant == "both-directions" else cluster.list_names("chunkserver")
    network.limit_bandwidth(10_000 if IS_CONTROL else 80, slow_names)
    if variant == "relay":
        network.cut_links("reader", [cluster.get_primary()])
    threads = []
    if variant != "between-servers":
        threads.append(start_thread(lambda: statuses.append(volume.read_range(0, len(data))[0])))
    if variant != "relay":
        threads.append(start_thread(lambda: statuses.append(volume.write_range(GIB, data))))
    for thread in threads:
        thread.join()
    failover_count = cluster.get_epoch() - first_epoch
    check_outcome(
        statuses == ["ok"] * len(threads) and failover_count == 0,
        f"expected success and no failover; got {statuses} and {failover_count} new epochs",
    )


def test_large_read_on_slow_disks_never_completes():
    """K86: one read of 32 MiB, while each disk operation takes 100 ms. Control: reads of 4 MiB."""
    read_bytes = (4 if IS_CONTROL else 32) * MIB
    cluster = start_cluster("--network-threads", "0")
    cluster.create_volume()
    data = write_in_parallel(Volume(is_writer=True), range(0, 32 * MIB, MIB), MIB) * 32
    wait_for_empty_logs(cluster)
    cluster.restart_as_children(options={"injection.disk_latency": "100ms"})
    first_epoch, reader, start_time = cluster.get_epoch(), Volume(timeout_s=45), time.monotonic()
    results = [reader.read_range(offset, read_bytes) for offset in range(0, len(data), read_bytes)]
    failover_count = cluster.get_epoch() - first_epoch
    summary = (
        f"expected the data and no failover; got '{results[0][0][:80]}' after"
        f" {time.monotonic() - start_time:.1f} s, and {failover_count} new epochs"
    )
    check_outcome(
        b"".join(result[1] for result in results) == data and failover_count == 0, summary
    )


def test_saturated_client_link_completes_no_reads():
    """K86: a client on a link of 100 Mbit/s keeps 48 reads of 1 MiB in progress, which is 4 s of
    data. Control: four reads."""
    chunk_count = 48
    warm_up_s = 10
    measurement_s = 20
    min_rate_mib_s = 3
    cluster = start_cluster("--controllers", "1", "--network-threads", "3")
    set_ethernet_mtu()
    cluster.restart_as_children()
    volume = create_serving_chunks(cluster, chunk_count)
    limit_client_bandwidth(f"meta skgid {os.getgid()} {match_ports(cluster, 'chunkserver')}", 100)
    first_epoch_sum = sum(chunk["epoch"] for chunk in cluster.list_chunks())
    measurement_start = time.monotonic() + warm_up_s
    measured_reads = []

    def run_reads(chunk_index):
        while time.monotonic() < measurement_start + measurement_s:
            if (
                volume.read_range(chunk_index * CHUNK_SIZE, MIB)[0] == "ok"
                and time.monotonic() > measurement_start
            ):
                measured_reads.append(chunk_index)

    for chunk_index in range(4 if IS_CONTROL else chunk_count):
        start_thread(run_reads, chunk_index)
    time.sleep(warm_up_s + measurement_s)
    rate_mib_s = len(measured_reads) / measurement_s
    handover_count = sum(chunk["epoch"] for chunk in cluster.list_chunks()) - first_epoch_sum
    summary = (
        f"expected at least {min_rate_mib_s} MiB/s on a link of 11 MiB/s and no handover, got"
        f" {rate_mib_s:.1f} MiB/s and {handover_count} handovers"
    )
    check_outcome(rate_mib_s >= min_rate_mib_s and handover_count == 0, summary)


def test_five_readers_collapse_bulk_reads():
    """K86: on 30 ms disks, five readers each keep two reads of 32 MiB in progress, beside a light
    reader of another volume. Control: they take turns."""
    read_size, scan_duration_s = 32 * MIB, 30
    cluster = start_cluster("--disk-latency", "30ms", "--balance-interval", "1h")
    cluster.create_volume()
    cluster.create_volume("other", "60GiB")
    cluster.wait_until_healthy()
    primary = cluster.get_primary()
    other_offset = (
        next(
            chunk["index"] for chunk in cluster.list_chunks("other") if chunk["primary"] == primary
        )
        * CHUNK_SIZE
    )
    fill_range(Volume(is_writer=True), read_size)
    wait_for_empty_logs(cluster)
    turn = threading.Lock() if IS_CONTROL else contextlib.nullcontext()

    def read_in_turn(reader):
        with turn:
            return reader.read_range(0, read_size)[0]

    other_reader, readers = Volume("other", timeout_s=120), [Volume(timeout_s=10) for _ in range(5)]
    neighbor = Probe(lambda: other_reader.read_range(other_offset, 256 * KIB)[0], 0.2)
    scans = [Probe(lambda reader=reader: read_in_turn(reader)) for reader in 2 * readers]
    time.sleep(scan_duration_s)
    for scan in scans:
        scan.stopping.set()
    read_count = sum(scan.success_count for scan in scans)
    time.sleep(10)  # Each scan's last read has completed or timed out.
    has_recovered = neighbor.wait_for_successes(3, 40)
    stall_s = neighbor.get_longest_wait_s()
    check_outcome(
        read_count >= 15 and stall_s <= 15,
        f"expected at least 15 reads in {scan_duration_s} s, and no wait over 15 s on the other"
        f" volume; got {read_count} reads, and a wait of {stall_s:.1f} s"
        + ("" if has_recovered else " that continues 40 s after the scans ended"),
    )


def test_overload_causes_failovers():
    """K29: on links of 1 Gbit/s, six writers each keep two writes of 32 MiB in progress at one
    primary. Control: writes of 1 MiB."""
    cluster = start_cluster("--log-size", "512MiB", "--balance-interval", "1h")
    network = Network(cluster)
    names, data = [f"db-{index}" for index in range(6)], os.urandom(MIB if IS_CONTROL else 32 * MIB)
    for name in names:
        cluster.create_volume(name, "60GiB")
    cluster.wait_until_healthy()
    network.limit_bandwidth(1000, cluster.list_names("chunkserver"))
    targets = [
        (
            Volume(name, is_writer=True, timeout_s=100),
            next(
                chunk["index"]
                for chunk in cluster.list_chunks(name)
                if chunk["primary"] == "chunkserver-1"
            ),
        )
        for name in names
    ]
    first_count = cluster.get_status_field("grant_count")
    probes = [
        Probe(
            lambda volume=volume, offset=index * CHUNK_SIZE + part * len(data): volume.write_range(
                offset, data
            ),
            0,
        )
        for volume, index in targets
        for part in range(2)
    ]
    time.sleep(30)
    grant_count = cluster.get_status_field("grant_count") - first_count
    check_outcome(
        grant_count == 0,
        f"expected no new epoch; got {grant_count}, with"
        f" {sum(probe.success_count for probe in probes) * len(data) // MIB} MiB acknowledged"
        f" and a wait of {max(probe.get_longest_wait_s() for probe in probes):.1f} s",
    )


@pytest.mark.parametrize("variant", ["fast", "slow"])
def test_writers_exceed_receive_memory(variant):
    """K29: ten writers share a link of 400 or 50 Mbit/s, and each sends 32 MiB to a primary that
    receives eight at once. Control: 10 Gbit/s."""
    cluster = start_cluster(
        "--log-size", "512MiB", "--balance-interval", "1h", "--network-threads", "0"
    )
    network = Network(cluster)
    names = [cluster.create_volume(f"db-{index}", "60GiB") for index in range(10)]
    cluster.wait_until_healthy()
    become_client("writer")
    volumes, data = [Volume(name, is_writer=True, timeout_s=-1) for name in names], bytes(32 * MIB)
    first_count, queue = cluster.get_status_field("grant_count"), Queue()
    network.limit_bandwidth(10_000 if IS_CONTROL else 50 if variant == "slow" else 400, ["writer"])
    for name, volume in zip(names, volumes):
        primaries = [chunk["primary"] for chunk in cluster.list_chunks(name)]
        volume.submit_write(queue, primaries.index("chunkserver-1") * CHUNK_SIZE, data)
    statuses = queue.collect_completions(len(names), 150)
    grant_count = cluster.get_status_field("grant_count") - first_count
    assert statuses == ["ok"] * len(names), statuses
    check_outcome(grant_count == 0, f"expected no new epoch; got {grant_count}")


@pytest.mark.parametrize("variant", ["failovers", "shares"])
def test_volume_limit_causes_failovers(variant):
    """K29: under a bandwidth limit, a writer of 16 KiB competes with a reader of 32 MiB, or with
    `shares` 1 MiB. Control: reads of 16 KiB."""
    duration_s = 24
    read_size = 16 * KIB if IS_CONTROL else MIB if variant == "shares" else 32 * MIB
    cluster = start_cluster()
    cluster.run("volume", "create", "db", "--size", "10GiB", "--bandwidth", "8MiB")
    cluster.wait_until_healthy()
    writer, reader = Volume(is_writer=True, timeout_s=60), Volume(timeout_s=60)
    first_epoch, deadline, read_statuses, latencies = (
        cluster.get_epoch(), time.monotonic() + duration_s, [], [],
    )

    def read_until_deadline():
        while time.monotonic() < deadline:
            read_statuses.append(reader.read_range(GIB, read_size)[0])

    thread = start_thread(read_until_deadline)
    while time.monotonic() < deadline:
        status, latency_s = measure_call(writer.write_range, 0, b"w" * 16 * KIB)
        assert status == "ok", status
        latencies.append(latency_s)
    thread.join()
    failover_count = cluster.get_epoch() - first_epoch
    written_mib, read_mib = (
        len(latencies) * 16 * KIB / MIB, read_statuses.count("ok") * read_size / MIB,
    )
    log_step(cluster.get_status_text())
    summary = (
        f"expected equal shares and no failover; the writer got {written_mib:.1f} MiB (slowest"
        f" write {max(latencies):.1f} s), the reader {read_mib:.1f} MiB, and the chunk had"
        f" {failover_count} failovers"
    )
    check_outcome(failover_count == 0 and written_mib > read_mib / 4, summary)


def test_resumed_client_deposes_primaries():
    """K29: six writers are paused for 3 s with writes in progress. Control: for 0.3 s."""
    cluster = start_cluster("--network-threads", "0", "--disk-latency", "2ms")
    names = [f"db{index}" for index in range(6)]
    servers = []
    for name in names:
        uri, server = start_nbd_server(cluster, cluster.create_volume(name))
        servers.append(server)
        ModelLoad(uri, [0, GIB], region_size=MIB, interval_s=0).start_load()
    for pause_count in range(1, 21):
        time.sleep(1)
        for server in servers:
            server.send_signal(signal.SIGSTOP)
        time.sleep(0.3 if IS_CONTROL else 3)
        for server in servers:
            server.send_signal(signal.SIGCONT)
        time.sleep(0.5)
        if warnings := cluster.get_status_field("warnings"):
            break
    summary = (
        "expected epoch 1 and no warning; got"
        f" {[cluster.list_chunks(name)[0]['epoch'] for name in names]} and {warnings} after"
        f" {pause_count} pauses"
    )
    check_outcome(not warnings, summary)
