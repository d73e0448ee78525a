"""Requests that wait for unrelated work."""

import os
import shutil
import threading
import time

import nbd
import pytest

from harness.command import run_program
from testbed.client import Queue, Volume
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.conditions import wait_for_empty_logs
from testbed.disks import restart_on_disk
from testbed.loads import PageLoad, Probe
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.nbd_client import connect_nbd, export_volume
from testbed.network import Network
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import start_thread
from testbed.timing import measure_call
from testbed.units import BLOCK_SIZE, CHUNK_SIZE, GIB, KIB, MIB, PAGE_SIZE


def submit_writes(volume, offset, page_count):
    """Submits page writes on a new completion queue, and returns that queue."""
    queue = Queue(page_count)
    for index in range(page_count):
        assert volume.submit_write(queue, offset + index * PAGE_SIZE, os.urandom(PAGE_SIZE)) == "ok"
    return queue


def test_unavailable_chunk_blocks_healthy_chunk():
    """K96: 20 MiB of writes wait for an unavailable chunk, whose last primary also serves a healthy
    one. Control: 8 MiB."""
    cluster = start_cluster(
        "--network-threads", "0", "--chunkservers", "6", "--log-size", "16MiB",
        "--balance-interval", "1h",
    )
    cluster.create_volume(size="200GiB")
    cluster.wait_until_healthy()
    chunks = cluster.list_chunks()
    lost, healthy = min(
        (
            (first, second)
            for first in chunks
            for second in chunks
            if first["primary"] == second["primary"]
        ),
        key=lambda pair: len(set(pair[0]["replicas"]) & set(pair[1]["replicas"])),
    )
    writer, reader = Volume(is_writer=True, timeout_s=120), Volume()
    for name in set(lost["replicas"]) - {lost["primary"]}:
        cluster.kill_node(name)
    time.sleep(2)
    submit_writes(writer, lost["index"] * CHUNK_SIZE, (8 if IS_CONTROL else 20) * MIB // PAGE_SIZE)
    offset, start_time = healthy["index"] * CHUNK_SIZE, time.monotonic()
    completed_count = len(submit_writes(writer, offset, 8).collect_completions(8, 30))
    summary = (
        f"expected 8 page writes to the serving chunk {healthy['index']} to complete while chunk"
        f" {lost['index']} is unavailable; got {completed_count} after"
        f" {time.monotonic() - start_time:.1f} s; another client's read of it gave"
        f" '{reader.read_range(offset, PAGE_SIZE)[0]}', and it has"
        f" {len(cluster.list_chunks()[healthy['index']]['in_sync'])} replicas in sync"
    )
    check_outcome(completed_count == 8, summary)


def test_failed_writes_block_chunks_with_space():
    """K96: 256 writes of 1 MiB to a full chunk fail, and the writer then uses a chunk with space.
    Control: 8 fail."""
    log_mib = 1024
    failed_write_count = 8 if IS_CONTROL else 256
    cluster = start_cluster(
        "--log-size", f"{log_mib}MiB", "--chunkservers", "4", "--controllers", "1", "--copy-rate",
        "1MiB", "--balance-interval", "1h",
    )
    cluster.create_volume("db", "20GiB")
    cluster.wait_until_healthy()
    full_chunk, other_chunk = cluster.list_chunks()
    full_members, other_members = set(full_chunk["replicas"]), set(other_chunk["replicas"])
    full_names = [
        *(full_members - other_members),
        min(full_members & other_members - {other_chunk["primary"]}),
    ]
    assert len(full_names) == 2, "the two chunks have the same members"
    disk_paths = []
    for name in full_names:
        disk_paths.append(restart_on_disk(cluster, name, 4 * log_mib + 1024))
        cluster.wait_until_healthy()
    volume, queue, data = Volume(is_writer=True, timeout_s=30), Queue(), b"w" * MIB
    for index in range(256):
        volume.write_checked(index * MIB, data)
    volume.write_checked(CHUNK_SIZE, data)
    for path in disk_paths:
        usage = shutil.disk_usage(path)
        run_program("mount", "-o", f"remount,size={usage.used + 16 * MIB}", path)
    offset = 256 * MIB
    while (status := volume.write_range(offset := offset + MIB, data)) == "ok":
        assert offset < 2 * GIB, "no write failed on the full disks"
    assert status.startswith("no space"), status
    log_step(
        "first failure at MiB", offset // MIB, cluster.list_chunks(), cluster.get_status_text()
    )
    status_before = volume.write_range(CHUNK_SIZE, data[:16 * KIB])
    assert status_before == "ok", status_before
    for _ in range(failed_write_count - 1):
        assert volume.submit_write(queue, offset := offset + MIB, data) == "ok"
    completions = queue.collect_completions(failed_write_count - 1, 40)
    log_step(len(completions), set(completions))
    statuses = [
        volume.write_range(CHUNK_SIZE + index * MIB, data[:16 * KIB]) for index in range(3)
    ]
    new_writer_status = Volume(is_writer=True).write_range(CHUNK_SIZE, data[:16 * KIB])
    outcome = (
        "expected 3 writes of 16 KiB to the chunk with space to succeed;"
        f" {statuses.count('ok')} did, the last gave {statuses[-1]!r}, and a new writer's gave"
        f" {new_writer_status!r}"
    )
    check_outcome(statuses == ["ok"] * 3, outcome)


def test_slow_survivor_starves_write():
    """K23: with logs of 4 MiB, eight busy volumes and one 200 ms disk, another chunkserver is
    killed. Control: the slow one is."""
    cluster = start_cluster("--log-size", "4MiB")
    cluster.set_node_option("chunkserver-3", "injection.disk_latency", "200ms")
    Network(cluster)
    names = [f"busy-{index}" for index in range(8)]
    for name in names:
        cluster.create_volume(name)
    cluster.create_volume(size="30GiB")
    cluster.wait_until_healthy()
    *busy_volumes, volume = [Volume(name, is_writer=True, timeout_s=100) for name in [*names, "db"]]
    for busy_volume in busy_volumes:
        PageLoad(busy_volume, rate=125, region_size=8 * MIB, depth=12)
    time.sleep(8)
    probes = [
        Probe(
            lambda offset=index * CHUNK_SIZE + size, data=os.urandom(size): volume.write_range(
                offset, data
            ),
            0.1,
        )
        for index in range(3)
        for size in (4 * KIB, MIB)
    ]
    cluster.kill_node("chunkserver-3" if IS_CONTROL else "chunkserver-1")
    time.sleep(60)
    stall_s = max(probe.get_longest_wait_s() for probe in probes)
    check_outcome(
        stall_s <= 15, f"expected no write to wait over 15 s; got a wait of {stall_s:.1f} s"
    )


def test_light_volume_starves():
    """K24: with 25 ms disks and logs of 8 MiB, a volume offers less than each of six busy ones
    gets. Control: logs of 256 MiB."""
    offered_rate, duration_s = 60, 20
    cluster = start_cluster(
        "--log-size", "256MiB" if IS_CONTROL else "8MiB", "--disk-latency", "25ms",
        "--balance-interval", "1h",
    )
    names = [f"db-{index}" for index in range(7)]
    for name in names:
        cluster.create_volume(name)
    light_volume, *busy_volumes = [Volume(name, is_writer=True, timeout_s=100) for name in names]
    loads = [
        PageLoad(light_volume, offered_rate, 8 * MIB, depth=4096),
        *(PageLoad(volume, 2000, 32 * MIB, depth=12) for volume in busy_volumes),
    ]
    time.sleep(15)
    first_counts = [load.success_count for load in loads]
    time.sleep(duration_s)
    light_rate, *busy_rates = [
        round((load.success_count - count) / duration_s) for load, count in zip(loads, first_counts)
    ]
    check_outcome(
        light_rate >= min(offered_rate, *busy_rates) / 2,
        f"expected about {offered_rate} writes/s on the light volume; got "
        f"{light_rate}, beside {busy_rates} on the others",
    )


@pytest.mark.parametrize("variant", ["limited", "span"])
def test_commit_waits_behind_page_burst(variant):
    """K98: a commit follows 6,000 page writes under an IOPS limit, or with `span` 16,000 writes to
    one chunk. Control: 6,000 and no limit."""
    is_span = variant == "span" and not IS_CONTROL
    cluster = start_cluster("--disk-latency", "20ms")
    cluster.run(
        "volume", "create", "db", "--size", "10GiB", "--iops", 0 if IS_CONTROL or is_span else 3000
    )
    volume, queue = Volume(is_writer=True, timeout_s=60), Queue()
    page_count, page = (16000, b"p" * 4 * KIB) if is_span else (6000, b"p" * 16 * KIB)
    idle_s = min(measure_call(volume.write_range, 5 * GIB, b"c" * 512)[1] for _ in range(5))
    for index in range(page_count):
        assert volume.submit_write(queue, index * len(page), page) == "ok"
    start = time.monotonic()
    status, commit_s = measure_call(volume.write_range, 5 * GIB, b"c" * 512)
    assert status == "ok" and len(queue.collect_completions(page_count, 60)) == page_count
    burst_s = time.monotonic() - start
    summary = (
        f"expected the commit to go ahead; it took {commit_s:.3f} s (idle: {idle_s:.3f} s), and the"
        f" rest of the burst {burst_s:.2f} s"
    )
    check_outcome(commit_s < burst_s / 4, summary)


def test_nbd_write_zeroes_blocks_commits():
    """K98: one request zeroes 1 GiB with NO_HOLE, while another connection commits to another
    chunk. Control: requests of 32 MiB."""
    cluster = start_cluster("--log-size", "256MiB")
    cluster.create_volume(size="20GiB")
    uri = export_volume(cluster)
    committer = connect_nbd(uri)
    committer.pwrite(b"c" * 4 * KIB, CHUNK_SIZE)
    zeroer, request_size = connect_nbd(uri), 32 * MIB if IS_CONTROL else GIB
    start, latencies = time.monotonic(), []
    zeroing = start_thread(
        lambda: [
            zeroer.zero(request_size, offset, nbd.CMD_FLAG_NO_HOLE)
            for offset in range(0, GIB, request_size)
        ]
    )
    while zeroing.is_alive():
        latencies.append(
            measure_call(committer.pwrite, b"c" * 4 * KIB, CHUNK_SIZE, nbd.CMD_FLAG_FUA)[1]
        )
        time.sleep(0.005)
    duration_s = time.monotonic() - start
    summary = (
        f"the slowest of {len(latencies)} commits took {max(latencies):.2f} s while zeroing took"
        f" {duration_s:.2f} s"
    )
    check_outcome(
        max(latencies) < duration_s / 3, f"expected commits not to wait for the zeros; {summary}"
    )


def test_large_discard_stalls_chunk():
    """K98: on XFS, one discard covers 300,000 extents, while other ranges are read and written.
    Control: it covers none."""
    extent_count, stride = 300_000, 16 * KIB
    cluster = start_cluster("--controllers", "1")
    for name in CHUNKSERVERS:
        restart_on_disk(cluster, name, 1500, "xfs")
    cluster.create_volume(size="20GiB")
    cluster.wait_until_healthy()
    handle, data = connect_nbd(export_volume(cluster)), os.urandom(BLOCK_SIZE)
    buffer = nbd.Buffer.from_bytearray(bytearray(data))
    for index in range(extent_count):
        handle.aio_pwrite(buffer, index * stride, completion=lambda error: 1)
        while handle.aio_in_flight() > (200 if index < extent_count - 1 else 0):
            handle.poll(-1)
    volume = Volume(is_writer=True, timeout_s=60)
    volume.write_checked(9 * GIB, data)
    wait_for_empty_logs(cluster)
    operations = {
        "read": lambda: volume.read_range(9 * GIB, BLOCK_SIZE),
        "write": lambda: volume.write_range(9 * GIB + MIB, data * 16),
        "write to another chunk": lambda: volume.write_range(CHUNK_SIZE, data),
    }
    stalls_s, stopping = dict.fromkeys(operations, 0), threading.Event()

    def measure_stall(kind):
        while not stopping.wait(0.005):
            start_time = time.monotonic()
            operations[kind]()
            stalls_s[kind] = max(stalls_s[kind], round(time.monotonic() - start_time, 2))

    threads = [start_thread(measure_stall, kind) for kind in operations]
    first_epoch = cluster.get_epoch()
    offset, length = (5 * GIB, 3 * GIB) if IS_CONTROL else (0, 5 * GIB)
    assert volume.discard_range(offset, length) == "ok"
    time.sleep(20)
    stopping.set()
    for thread in threads:
        thread.join()
    summary = (
        f"expected no stall of 1 s; got {stalls_s} seconds and"
        f" {cluster.get_epoch() - first_epoch} new epochs"
    )
    check_outcome(max(stalls_s.values()) < 1, summary)


def test_dependent_writes_block_unrelated_writes():
    """K115: 64 writes overlap a slow one, and 40 that overlap nothing follow. Control: none
    overlaps."""
    cluster = start_cluster("--bulk-write-latency", "800ms")
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, queue, page = Volume(is_writer=True), Queue(256), os.urandom(4 * KIB)
    volume.write_checked(0, page)
    volume.submit_write(queue, MIB, os.urandom(512 * KIB))
    for index in range(64):
        volume.submit_write(queue, (2 * MIB if IS_CONTROL else MIB) + index * 8 * KIB, page)
    start_time, latencies_s = time.monotonic(), []
    for index in range(40):
        volume.submit_write(queue, GIB + index * 8 * KIB, page)
    while len(latencies_s) < 40:
        statuses = queue.poll_completions(1)
        assert set(statuses) <= {"ok"}, statuses
        latencies_s += [
            time.monotonic() - start_time
            for completion in queue.completions[:len(statuses)]
            if completion.request_id > 66
        ]
    check_outcome(
        max(latencies_s) < 0.3,
        "expected the 40 unrelated writes within 300 ms; got "
        f"{min(latencies_s) * 1000:.0f} to {max(latencies_s) * 1000:.0f} ms",
    )


def test_read_waits_for_incomplete_writes():
    """K116: with slow backups, the writer has 200 writes of 1 MiB in a queue, and reads elsewhere
    in the chunk. Control: 48 writes."""
    cluster = start_cluster("--log-size", "256MiB")
    cluster.create_volume()
    cluster.wait_until_healthy()
    for name in cluster.get_backups():
        cluster.stop_node(name)
        cluster.set_node_option(name, "injection.bulk_write_latency", "700ms")
        cluster.try_start_node(name)
        cluster.wait_until_healthy()
    volume, queue, data = Volume(is_writer=True, timeout_s=120), Queue(256), os.urandom(MIB)
    volume.write_checked(0, data[:256 * KIB])
    for index in range(48 if IS_CONTROL else 200):
        volume.submit_write(queue, GIB + index * MIB, data)
    start_time = time.monotonic()
    result = volume.read_range(0, 256 * KIB)
    latency_s = time.monotonic() - start_time
    assert result == ("ok", data[:256 * KIB]), result[0]
    check_outcome(
        latency_s < 0.5,
        f"expected the read within 0.5 s; got {latency_s:.2f} s, after"
        f" {len(queue.poll_completions(0))} of the writes, in epoch {cluster.get_epoch()}",
    )


def test_deep_aio_queue_delays_commits():
    """K105: a log is overwritten and synced while fio writes another file with direct AIO at a
    depth of 256. Control: a depth of 8."""
    queue_depth = 8 if IS_CONTROL else 256
    max_median_ms = 100
    cluster = start_cluster()
    create_file_system(cluster)
    path, _ = start_mount(cluster, "data")
    write_and_sync(path / "log", os.urandom(MIB))
    run_program("fallocate", "-l", "256M", path / "table")
    cluster.spawn_process(
        "fio", "--name=load", "--thread", f"--filename={path / 'table'}", "--size=256M",
        "--rw=write", "--bs=1M", "--direct=1", "--ioengine=libaio", f"--iodepth={queue_depth}",
        "--time_based", "--runtime=25",
    )
    time.sleep(3)
    descriptor, latencies_ms, end_time = (
        os.open(path / "log", os.O_WRONLY), [], time.monotonic() + 15,
    )
    while (start_time := time.monotonic()) < end_time:
        os.pwrite(descriptor, os.urandom(8192), 0)
        os.fdatasync(descriptor)
        latencies_ms.append((time.monotonic() - start_time) * 1000)
        time.sleep(0.1)
    median_ms = sorted(latencies_ms)[len(latencies_ms) // 2]
    summary = (
        f"expected a median commit latency under {max_median_ms} ms; iodepth={queue_depth} gave"
        f" {median_ms:.1f} ms, at most {max(latencies_ms):.0f} ms, in {len(latencies_ms)} commits"
    )
    check_outcome(median_ms < max_median_ms, summary)


def measure_small_writes(slow_volume, volume, slow_sizes):
    slow_queue, queue, page = Queue(8), Queue(64), os.urandom(4 * KIB)
    for index, size in enumerate(slow_sizes):
        slow_volume.submit_write(slow_queue, (1 + index) * 32 * MIB, os.urandom(size))
    time.sleep(0.1)
    start_time = time.monotonic()
    for index in range(40):
        volume.submit_write(queue, GIB + index * 8 * KIB, page)
    assert queue.collect_completions(40, 60) == ["ok"] * 40
    latency_ms = round((time.monotonic() - start_time) * 1000)
    assert slow_queue.collect_completions(len(slow_sizes), 60) == ["ok"] * len(slow_sizes)
    time.sleep(2)
    return latency_ms


@pytest.mark.parametrize("variant", ["one-write", "two-writes", "other-volume"])
def test_slow_writes_block_small_writes_on_disk(variant):
    """K128: 1 MiB of writes are slow on the disks, and 40 small ones that overlap nothing follow,
    on the same volume or another. Control: 512 KiB are slow."""
    slow_sizes = (
        [512 * KIB] if IS_CONTROL else [512 * KIB] * 2 if variant == "two-writes" else [MIB]
    )
    cluster = start_cluster("--log-size", "256MiB", "--bulk-write-latency", "600ms")
    cluster.create_volume()
    cluster.create_volume("other")
    cluster.wait_until_healthy()
    slow_volume = Volume(is_writer=True)
    volume = Volume("other", is_writer=True) if variant == "other-volume" else slow_volume
    volume.write_checked(0, b"data")
    latencies_ms = sorted(measure_small_writes(slow_volume, volume, slow_sizes) for _ in range(5))
    check_outcome(
        latencies_ms[2] < 250,
        "expected the 40 small writes within 250 ms in the median of 5 rounds; got "
        f"{latencies_ms} ms",
    )


@pytest.mark.parametrize("variant", ["first", "queued"])
def test_crossing_write_blocks_healthy_chunk(variant):
    """K96: 256 MiB of writes to an unavailable chunk have timed out, and one more crosses into a
    healthy chunk, as the first to wait or behind another. Control: it ends at the boundary."""
    cluster = start_cluster("--chunkservers", "6", "--log-size", "16MiB",
                            "--balance-interval", "1h")
    cluster.create_volume(size="100GiB")
    cluster.wait_until_healthy()
    members = [set(chunk["replicas"]) for chunk in cluster.list_chunks()]
    index = next(index for index in range(9) if len(members[index] - members[index + 1]) >= 2)
    boundary = (index + 1) * CHUNK_SIZE
    volume, queue, page = Volume(is_writer=True, timeout_s=1), Queue(), b"x" * 16 * KIB
    cluster.kill_nodes(members[index] - members[index + 1])
    for offset in range(0, 256 * MIB, MIB):
        assert volume.submit_write(queue, index * CHUNK_SIZE + offset, bytes(MIB)) == "ok"
    assert len(queue.collect_completions(256, 20)) == 256
    volume.set_timeout(-1)
    if variant == "queued":
        assert volume.submit_write(queue, index * CHUNK_SIZE, page) == "ok"
    offset = boundary - (len(page) if IS_CONTROL else len(page) // 2)
    assert volume.submit_write(queue, offset, page) == "ok"
    time.sleep(0.2)
    volume.set_timeout(20)
    status = volume.write_range(boundary + CHUNK_SIZE // 2, page)
    check_outcome(
        status == "ok",
        f"expected a write to the middle of the healthy chunk {index + 1} to succeed, got {status}",
    )
