"""The order and atomicity of requests to `cleat nbd`."""

import errno
import os
import signal
import socket
import threading
import time

import nbd
import pytest

from testbed.client import Volume
from testbed.cluster import start_cluster
from testbed.nbd_client import (
    NBD_PORT, connect_nbd, export_over_tcp, export_volume, make_buffer, poll_handle,
    start_nbd_server, wait_for_command)
from testbed.network import add_packet_filter, remove_packet_filter
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import (
    pause_processes, resume_processes, run_in_child, signal_processes, start_thread)
from testbed.timing import measure_call, poll_until
from testbed.units import CHUNK_SIZE, GIB, KIB, MIB

CLIENT_PORT = 7010


def queue_writes_and_exit(uri):
    handle, large, small = connect_nbd(uri), make_buffer(MIB), make_buffer(4 * KIB)
    for index in range(64):
        handle.aio_pwrite(large, (index + 1) * MIB)
    for index in range(110):
        handle.aio_pwrite(small, 100 * MIB + index * 4 * KIB)
    handle.aio_pwrite(make_buffer(b"OLD!" * KIB), 0)
    poll_handle(handle, 2)
    os.kill(os.getpid(), signal.SIGKILL)


@pytest.mark.parametrize("variant", ["half-close", "sigterm"])
def test_nbd_half_close_lets_dead_client_overwrite(variant):
    """K69: a client is killed with over 65 MiB queued. An older connection then writes, and is
    half-closed by its client or by SIGTERM to the server. Control: neither."""
    cluster = start_cluster()
    cluster.create_volume()
    uri, server = start_nbd_server(cluster)
    successor = connect_nbd(uri)
    successor.pwrite(b"0" * 4 * KIB, 0)
    pids = [cluster.get_pid(name) for name in cluster.get_backups()]
    pause_processes(pids)
    os.waitpid(run_in_child(queue_writes_and_exit, uri), 0)
    time.sleep(0.5)
    cookie = successor.aio_pwrite(make_buffer(b"NEW!" * KIB), 0)
    poll_handle(successor, 0.3)
    if not IS_CONTROL:
        server.terminate() if variant == "sigterm" else successor.aio_disconnect()
    poll_handle(successor, 0.3)
    signal_processes(pids, signal.SIGCONT)
    result = wait_for_command(successor, cookie, 60)
    time.sleep(8)
    data = Volume().read_range(0, 4)[1]
    summary = f"the write of b'NEW!' gave '{result}'; expected to read it, and read {data}"
    check_outcome(result != "ok" or data == b"NEW!", summary)


def write_and_stop(variant):
    stream, handle = socket.socket(), nbd.NBD()
    stream.bind(("127.0.0.1", CLIENT_PORT))
    stream.connect(("127.0.0.1", NBD_PORT))
    handle.connect_socket(stream.detach())
    handle.pwrite(b"0000", 0)
    if not IS_CONTROL:
        add_packet_filter("cut", f"tcp sport {CLIENT_PORT}")
    handle.aio_pwrite(make_buffer(b"OLD!"), 0)
    poll_handle(handle, 0.3)
    os.kill(os.getpid(), signal.SIGSTOP if variant == "paused" else signal.SIGKILL)


@pytest.mark.parametrize("variant", ["killed", "paused"])
def test_delayed_nbd_write_overwrites_successor(variant):
    """K4: over TCP, a client writes while its packets are dropped, and is killed or paused. Its
    successor writes the same block before the retransmission. Control: no packet is dropped."""
    cluster = start_cluster()
    cluster.create_volume()
    uri = export_over_tcp(cluster)
    successor = None if variant == "paused" else connect_nbd(uri)
    child = run_in_child(write_and_stop, variant)
    assert not os.WIFEXITED(os.waitpid(child, os.WUNTRACED)[1]), "the old client failed"
    successor = successor or connect_nbd(uri)
    successor.pwrite(b"NEW!", 0)
    if not IS_CONTROL:
        remove_packet_filter("cut")
    time.sleep(5)
    data = bytes(successor.pread(4, 0))
    summary = f"expected the acknowledged b'NEW!', and read {data}"
    check_outcome(data == b"NEW!", summary)


@pytest.mark.parametrize("variant", ["advertised", "oversized", "zeros"])
def test_large_nbd_write_is_torn(variant):
    """K5: with a small log, `cleat nbd` is killed during a write of the advertised maximum, of
    32 MiB, or of zeros without a hole. Control: a larger log."""
    cluster = start_cluster(
        "--log-size", "128MiB" if IS_CONTROL else "16MiB", "--bulk-write-latency", "20ms"
    )
    cluster.create_volume()
    uri, server = start_nbd_server(cluster)
    handle, reader = connect_nbd(uri), Volume()
    handle.set_strict_mode(0)
    size = handle.get_block_size(nbd.SIZE_MAXIMUM) if variant == "advertised" else 32 * MIB
    for offset in range(0, size, MIB):
        handle.pwrite(b"O" * MIB, offset)
    if variant == "zeros":
        cookie = handle.aio_zero(size, 0, flags=nbd.CMD_FLAG_NO_HOLE)
    else:
        cookie = handle.aio_pwrite(make_buffer(b"N" * size), 0)
    results = []
    start_thread(lambda: results.append(wait_for_command(handle, cookie, 60)))
    assert poll_until(
        lambda: results or reader.read_range(0, 1)[1] != b"O", interval_s=0.001
    ), "the write did not begin"
    is_refused = results == ["EINVAL"]
    assert variant == "oversized" or not is_refused
    server.kill()
    status, data = Volume(is_writer=True).read_range(0, size)
    expected_byte = b"O" if is_refused else b"\0" if variant == "zeros" else b"N"
    summary = f"expected {size} of {expected_byte}; got '{status}' and {data.count(expected_byte)}"
    check_outcome(status == "ok" and data == expected_byte * size, summary)


def read_volume(uri):
    handle, buffer = connect_nbd(uri), nbd.Buffer(16 * MIB)
    for index in range(256):
        handle.aio_pread(buffer, index * 16 * MIB)
    poll_handle(handle, 10)


@pytest.mark.parametrize("variant", ["limited", "unlimited"])
def test_nbd_dead_reader_blocks_writes(variant):
    """K77: a client with 256 reads of 16 MiB queued is killed, and another writes. Control: it
    keeps running."""
    cluster = start_cluster()
    cluster.run(
        "volume", "create", "db", "--size", "10GiB", "--bandwidth",
        "0" if variant == "unlimited" else "125MiB",
    )
    uri = export_volume(cluster)
    writer = connect_nbd(uri)
    reader_pid = run_in_child(read_volume, uri)
    time.sleep(1)
    before_s = max(measure_call(writer.pwrite, b"c" * 4 * KIB, 0)[1] for _ in range(3))
    if not IS_CONTROL:
        os.kill(reader_pid, signal.SIGKILL)
        os.waitpid(reader_pid, 0)
    result, after_s = measure_call(
        wait_for_command, writer, writer.aio_pwrite(make_buffer(4 * KIB), 0), 60
    )
    summary = (
        f"a 4 KiB write took {before_s:.2f} s beside the reader, and then {after_s:.2f} s"
        f" ({result})"
    )
    check_outcome(
        result == "ok" and after_s < 7,
        f"expected a delay of at most 5 s after the reader was killed; {summary}",
    )


def test_nbd_probe_waits_for_unrelated_write():
    """K77: over TCP, a write waits for an unavailable chunk while other clients connect, and its
    connection then writes to a healthy chunk. Control: a Unix socket."""
    cluster = start_cluster("--chunkservers", "6")
    cluster.create_volume(size="200GiB")
    cluster.wait_until_healthy()
    uri = export_volume(cluster) if IS_CONTROL else export_over_tcp(cluster)
    chunks, handle = cluster.list_chunks(), connect_nbd(uri)
    stopped = set(chunks[0]["replicas"][:2])
    healthy_offset = (
        next(chunk["index"] for chunk in chunks if not stopped & set(chunk["replicas"]))
        * CHUNK_SIZE
    )
    for name in stopped:
        cluster.kill_node(name)
    connect_nbd(uri).pwrite(b"b", healthy_offset)
    handle.aio_pwrite(make_buffer(4 * KIB), 0)
    poll_handle(handle, 0.5)
    connect_nbd(uri).pwrite(b"b", healthy_offset)
    result, duration_s = measure_call(
        wait_for_command, handle, handle.aio_pwrite(make_buffer(4 * KIB), healthy_offset + MIB), 20
    )
    summary = (
        f"expected a prompt reply to a write to a healthy chunk; got {result} after"
        f" {duration_s:.1f} s"
    )
    check_outcome(result == "ok", summary)


def test_nbd_live_connection_gets_eperm():
    """K144: over TCP, one connection writes to a chunk that is unavailable for 12 s, while another
    writes to a healthy chunk. No writes overlap. Control: no outage."""
    stall_s = 12
    cluster = start_cluster("--chunkservers", "6")
    cluster.create_volume(size="60GiB")
    cluster.wait_until_healthy()
    chunks = cluster.list_chunks()
    healthy_index, stalled_index, names = next(
        (healthy["index"], stalled["index"], own_names[:2])
        for healthy in chunks
        for stalled in chunks
        if len(own_names := sorted(set(stalled["replicas"]) - set(healthy["replicas"]))) >= 2
    )
    uri = export_over_tcp(cluster)
    first, second = connect_nbd(uri), connect_nbd(uri)
    stopping, write_counts = threading.Event(), [0]

    def write_healthy_chunk():
        while not stopping.is_set():
            cookies = [
                second.aio_pwrite(b"b" * 4096, healthy_index * CHUNK_SIZE + index * 4096)
                for index in range(16)
            ]
            while second.aio_in_flight():
                second.poll(100)
            write_counts[0] += sum(map(second.aio_command_completed, cookies))

    start_thread(write_healthy_chunk)
    first.pwrite(b"a" * 4096, stalled_index * CHUNK_SIZE)
    pids = [] if IS_CONTROL else [cluster.get_pid(name) for name in names]
    pause_processes(pids)
    threading.Timer(stall_s, resume_processes, [pids]).start()
    results = []
    try:
        for index in range(1, 2 * stall_s + 6):
            first.aio_pwrite(
                b"a" * 4096, stalled_index * CHUNK_SIZE + index * 4096,
                completion=lambda error: results.append(error.value) or 1,
            )
            deadline = time.monotonic() + 0.5
            while time.monotonic() < deadline:
                first.poll(20)
        while first.aio_in_flight():
            first.poll(100)
    except nbd.Error as error:
        log_step(error)
    stopping.set()
    errors = [errno.errorcode[value] for value in results if value]
    summary = (
        f"expected no error on a live connection, got {len(errors)} of {len(results)} writes failed"
        f" {sorted(set(errors))}, is_connected={first.aio_is_ready()}; the other connection"
        f" completed {write_counts[0]} writes"
    )
    check_outcome(not errors and first.aio_is_ready(), summary)


def test_nbd_connection_stays_superseded_after_partition():
    """K151: a client with two TCP connections is cut off for 7.2 s while a reply is in transit. No
    writes overlap. Control: for 1 s."""
    partition_s = 1 if IS_CONTROL else 7.2
    cluster = start_cluster()
    cluster.create_volume()
    cluster.wait_until_healthy()
    uri = export_over_tcp(cluster)
    first, second = connect_nbd(uri), connect_nbd(uri)
    first.pwrite(b"a" * 4096, 0)
    second.pwrite(b"b" * 4096, GIB)
    add_packet_filter("cut", f"tcp sport {NBD_PORT}")
    cookie = second.aio_pwrite(b"b" * 4096, GIB + 4096)
    time.sleep(0.05)  # The request has arrived, and its reply is lost.
    add_packet_filter("cut", f"tcp sport {NBD_PORT}", f"tcp dport {NBD_PORT}")
    time.sleep(partition_s)
    remove_packet_filter("cut")
    start = time.monotonic()
    first.pwrite(b"a" * 4096, 4096)
    stall_s = time.monotonic() - start
    while not second.aio_command_completed(cookie):
        second.poll(100)
    for _ in range(50):
        first.pread(4096, 0), second.pread(4096, GIB)
        time.sleep(0.1)
    for index in range(300):
        first.pwrite(b"a" * 4096, index * 4096)
    try:
        second.pwrite(b"b" * 4096, 2 * GIB)
        result = "success"
    except nbd.Error as error:
        result = str(error)
    summary = (
        "expected a write of an unused block to succeed 5 s after both connections recovered, got"
        f" {result}; the first write after the partition took {stall_s:.2f} s"
    )
    check_outcome(result == "success", summary)


def test_nbd_probe_still_waits_for_unrelated_write():
    """K155: over TCP, a connection has 4 writes to an unavailable chunk, each sent after 300 of
    another connection, and then writes to a healthy chunk. Control: the other is idle."""
    stall_s = 20
    cluster = start_cluster("--chunkservers", "6")
    cluster.create_volume(size="60GiB")
    cluster.wait_until_healthy()
    chunks = cluster.list_chunks()
    differences = [sorted(set(chunk["replicas"]) - set(chunks[0]["replicas"])) for chunk in chunks]
    stalled_index = next(index for index, names in enumerate(differences) if len(names) >= 2)
    uri = export_over_tcp(cluster)
    first, second = connect_nbd(uri), connect_nbd(uri)
    first.pwrite(b"a", 2 * GIB)
    second.pwrite(b"b", 0)

    def write_on_second_connection():
        for index in range(0 if IS_CONTROL else 300):
            second.pwrite(b"b" * 4096, index * 4096)

    pids = [cluster.get_pid(name) for name in differences[stalled_index][:2]]
    pause_processes(pids)
    threading.Timer(stall_s, resume_processes, [pids]).start()
    for index in range(4):
        write_on_second_connection()
        first.aio_pwrite(b"a" * 4096, stalled_index * CHUNK_SIZE + index * 4096)
        for _ in range(5):
            first.poll(10)
    write_on_second_connection()
    start = time.monotonic()
    first.pwrite(b"a" * 4096, GIB)
    elapsed_s = time.monotonic() - start
    resume_processes(pids)
    summary = f"expected a write to the healthy chunk 0 to take under 3 s, got {elapsed_s:.2f} s"
    check_outcome(elapsed_s < 3, summary)


def test_nbd_overwrite_waits_for_unrelated_chunk():
    """K176: two TCP connections write the same 4 blocks of an unavailable chunk, and then the same
    block of a healthy one. Control: a Unix socket."""
    cluster = start_cluster("--chunkservers", "6")
    cluster.create_volume(size="60GiB")
    cluster.wait_until_healthy()
    chunks = cluster.list_chunks()
    differences = [sorted(set(chunk["replicas"]) - set(chunks[0]["replicas"])) for chunk in chunks]
    stalled_index = next(index for index, names in enumerate(differences) if len(names) >= 2)
    uri = export_volume(cluster) if IS_CONTROL else export_over_tcp(cluster)
    first, second = connect_nbd(uri), connect_nbd(uri)
    first.pwrite(b"a", MIB)
    second.pwrite(b"b", 2 * MIB)
    pause_processes([cluster.get_pid(name) for name in differences[stalled_index][:2]])
    for index in range(4):
        for handle in (second, first):
            handle.aio_pwrite(b"x", stalled_index * CHUNK_SIZE + index)
            poll_handle(handle, 0.1)
    second.pwrite(b"b", 0)
    result = wait_for_command(first, first.aio_pwrite(b"a", 0), 10)
    check_outcome(result == "ok", f"expected a write to the healthy chunk 0; got {result}")
