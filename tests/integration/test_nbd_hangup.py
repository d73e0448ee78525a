"""Requests that are still unread when their NBD client hangs up."""

import contextlib
import os
import signal
import socket
import struct
import time
from typing import Iterator

import nbd
import pytest

from harness.cluster import Cluster
from harness.nbd_server import NbdServer, serve_nbd

MIB = 1 << 20
COMMAND_READ, COMMAND_WRITE, COMMAND_DISCONNECT = 0, 1, 2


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
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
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
                with pytest.raises(TimeoutError):
                    old.sendall(encode_write(MIB, bytes(32 * MIB)))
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


def test_half_closed_client_that_reads_no_replies_does_not_block_writers(
        shared_cluster: Cluster, volume_name: str) -> None:
    with serve_nbd(shared_cluster.config, shared_cluster.create_volume(volume_name)) as server, \
            start_transmission(server) as old:
        old.sendall(encode_request(COMMAND_READ, 0, 32 * MIB) * 3 + encode_write(0, b"old"))
        old.shutdown(socket.SHUT_WR)
        new = server.connect()
        new.pwrite(b"new", 0)
        assert new.pread(3, 0) == b"new"
