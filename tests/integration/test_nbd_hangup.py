"""Requests that are still unread when their NBD client hangs up."""

import contextlib
import os
import signal
import socket
import struct
import sys
import time
from typing import Iterator

import nbd
import pytest

from harness.cluster import Cluster
from harness.command import pause_processes, run_program
from harness.nbd_server import NbdServer, serve_nbd

MIB = 1 << 20
COMMAND_READ, COMMAND_WRITE, COMMAND_DISCONNECT = 0, 1, 2
SO_MAX_PACING_RATE = 47


def encode_request(command: int, offset: int = 0, length: int = 0) -> bytes:
    return struct.pack(">IHHQQI", 0x25609513, 0, command, 1, offset, length)


def encode_write(offset: int, data: bytes) -> bytes:
    return encode_request(COMMAND_WRITE, offset, len(data)) + data


def start_transmission(server: NbdServer) -> socket.socket:
    if server.address.startswith("/"):
        connection = socket.socket(socket.AF_UNIX)
        connection.connect(server.address)
    else:
        host, port = server.address.split(":")
        connection = socket.create_connection((host, int(port)))
    connection.recv(18, socket.MSG_WAITALL)
    connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0))
    connection.recv(10, socket.MSG_WAITALL)
    return connection


@contextlib.contextmanager
def pause_chunkservers(cluster: Cluster) -> Iterator[None]:
    pids = [node.pid for node in cluster.list_nodes("chunkserver")]
    pause_processes(*pids)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


@pytest.mark.parametrize("transport, ending", [
    ("unix", "close"), ("unix", "disconnect"), ("tcp", "close behind unread data"),
    ("tcp", "half-close")])
def test_unread_write_never_overwrites_a_later_one(cluster: Cluster, transport: str,
                                                   ending: str) -> None:
    flags = ["--listen", "127.0.0.1:0", "--plaintext"] if transport == "tcp" else []
    with serve_nbd(cluster.config, cluster.create_volume("v"), *flags) as server:
        old, new = start_transmission(server), server.connect()
        with pause_chunkservers(cluster):
            for index in range(64):  # The next MiB exceeds the connection's memory.
                old.sendall(encode_write((index + 1) * MIB, bytes(MIB)))
            old.sendall(encode_request(COMMAND_READ, 0, MIB) + encode_write(0, b"old-old"))
            if ending == "close behind unread data":
                old.settimeout(0.5)
                with pytest.raises(TimeoutError):  # Linux may buffer more than one such write.
                    old.sendall(encode_write(MIB, bytes(32 * MIB)) * 2)
            elif ending != "close":
                old.sendall(encode_request(COMMAND_DISCONNECT))
            if ending == "half-close":
                old.shutdown(socket.SHUT_WR)
            else:
                old.close()
            time.sleep(0.2)
            cookie = new.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"new")), 0)
            time.sleep(0.2)
        if ending == "half-close":
            assert len(old.makefile("rb").read()) == 66 * 16 + MIB
        while not new.aio_command_completed(cookie):
            new.poll(-1)
        new.pread(32 * MIB, MIB)
        time.sleep(1)  # For a stale write to take effect.
        assert new.pread(3, 0) == b"new"
        if ending in ("disconnect", "half-close"):
            assert new.pread(4, 3) == b"-old"


@contextlib.contextmanager
def pause_server(server: NbdServer) -> Iterator[None]:
    server.process.send_signal(signal.SIGSTOP)
    try:
        os.waitid(os.P_PID, server.process.pid, os.WSTOPPED)
        yield
    finally:
        server.process.send_signal(signal.SIGCONT)


@pytest.mark.parametrize("cause", ["paused server", "new connection", "older connection"])
def test_write_behind_a_hidden_hangup_never_overwrites_a_later_one(
        shared_cluster: Cluster, volume_name: str, cause: str) -> None:
    with serve_nbd(shared_cluster.config, shared_cluster.create_volume(volume_name),
                   "--listen", "127.0.0.1:0", "--plaintext") as server:
        stale_write = encode_write(0, b"old" + bytes(256 << 10))
        if cause != "new connection":
            new = start_transmission(server)
            new.sendall(encode_write(0, b"one"))  # It has begun transmission before `old` does.
            new.recv(16, socket.MSG_WAITALL)
        old = start_transmission(server)
        old.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4 * MIB)
        if cause == "paused server":
            with pause_server(server):
                old.settimeout(10)
                old.sendall(stale_write)
                old.close()  # Its FIN waits behind the data that exceeds the receive window.
                new.sendall(encode_write(0, b"new"))
                time.sleep(0.2)
        else:
            # Pacing delays the data, and the FIN behind it. It exempts the first 10 segments.
            for _ in range(10):
                old.sendall(encode_request(COMMAND_READ))
                old.recv(16, socket.MSG_WAITALL)
            old.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, 128 << 10)
            old.sendall(stale_write)
            old.close()
            if cause == "new connection":
                new = start_transmission(server)
            new.sendall(encode_write(0, b"new"))
        with new:
            assert new.recv(16, socket.MSG_WAITALL)[4:8] == bytes(4)
        time.sleep(3)  # For a stale write to take effect.
        assert server.connect().pread(3, 0) == b"new"


@pytest.mark.parametrize("has_structured_replies", [False, True])
def test_probed_client_receives_valid_replies(shared_cluster: Cluster, volume_name: str,
                                              has_structured_replies: bool) -> None:
    with serve_nbd(shared_cluster.config, shared_cluster.create_volume(volume_name),
                   "--listen", "127.0.0.1:0", "--plaintext") as server:
        old = nbd.NBD()
        old.set_request_structured_replies(has_structured_replies)
        old.connect_uri(server.get_uri())
        for index in range(5):
            old.pread(1, 0)
            server.connect().pwrite(b"new", 0)
            data = bytes([index]) * 3
            cookies = [old.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), 0)]
            if index % 2 == 1:  # Either reply may complete the probe.
                cookies.append(old.aio_pread(nbd.Buffer(MIB), MIB))
            while old.aio_in_flight() > 0:
                old.poll(-1)
            assert all(old.aio_command_completed(cookie) for cookie in cookies)
            assert old.pread(3, 0) == data


def test_half_closed_client_that_reads_no_replies_does_not_block_writers(
        shared_cluster: Cluster, volume_name: str) -> None:
    with serve_nbd(shared_cluster.config, shared_cluster.create_volume(volume_name)) as server, \
            start_transmission(server) as old:
        old.sendall(encode_request(COMMAND_READ, 0, 32 * MIB) * 3 + encode_write(0, b"old"))
        old.shutdown(socket.SHUT_WR)
        new = server.connect()
        new.pwrite(b"new", 0)
        assert new.pread(3, 0) == b"new"


def test_half_closed_successor_follows_a_client_that_ended_at_the_same_time(
        shared_cluster: Cluster, volume_name: str) -> None:
    with serve_nbd(shared_cluster.config, shared_cluster.create_volume(volume_name)) as server:
        new, old = start_transmission(server), start_transmission(server)
        for connection in (new, old):
            connection.sendall(encode_write(0, b"one"))
            connection.recv(16, socket.MSG_WAITALL)
        with pause_server(server):
            # The server receives the last write only after the successor's.
            old.sendall(encode_request(COMMAND_READ, 0, 32 * MIB) * 3 + encode_write(0, b"old"))
            old.close()
            new.sendall(encode_write(0, b"new") + encode_request(COMMAND_DISCONNECT))
            new.shutdown(socket.SHUT_WR)
        with new:
            assert new.recv(16, socket.MSG_WAITALL)[4:8] == bytes(4)
        handle = server.connect()
        handle.pwrite(b"x", MIB)  # Waits until the server has read the closed connection.
        handle.pwrite(b"x", 2)  # Waits for the writes that it overlaps.
        assert handle.pread(3, 0) == b"nex"


# Writes once or twice, and dies with the last reply unread.
DYING_CLIENT_SOURCE = """
import os, select, sys, nbd
handle = nbd.NBD()
handle.connect_uri(sys.argv[1])
if sys.argv[2] == "True":
    handle.pwrite(b"two", 0)
handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"two")), 0)
select.select([handle.aio_get_fd()], [], [])
os._exit(0)
"""


@pytest.mark.parametrize("has_read_reply", [False, True])
def test_dead_client_has_taken_over_only_if_it_read_a_reply(
        shared_cluster: Cluster, volume_name: str, has_read_reply: bool) -> None:
    with serve_nbd(shared_cluster.config, shared_cluster.create_volume(volume_name)) as server:
        handle = server.connect()
        handle.pwrite(b"one", 0)
        run_program(sys.executable, "-c", DYING_CLIENT_SOURCE, server.get_uri(),
                    str(has_read_reply))
        with pytest.raises(nbd.Error) if has_read_reply else contextlib.nullcontext():
            handle.pwrite(b"new", 0)
        assert handle.pread(3, 0) == (b"two" if has_read_reply else b"new")


def test_connections_of_one_client_overwrite_each_other(shared_cluster: Cluster,
                                                        volume_name: str) -> None:
    with serve_nbd(shared_cluster.config, shared_cluster.create_volume(volume_name),
                   "--listen", "127.0.0.1:0", "--plaintext") as server:
        handles = [server.connect() for _ in range(3)]
        for index in range(1000):  # The last connection is idle during 998 writes.
            handles[2 if index in (0, 999) else index % 2].pwrite(b"%03d" % index, 0)
            assert handles[0].pread(3, 0) == b"%03d" % index
        for handle in handles:
            handle.shutdown()
