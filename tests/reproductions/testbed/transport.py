"""Cleat's transport protocol, for messages that its own programs never send."""

import socket
import struct

from crc32c import crc32c

TRANSPORT_VERSION = 2


def encode_preamble(uses_tls: bool, thread_index: int) -> bytes:
    return b"CLEATNET" + struct.pack("<HBBI", TRANSPORT_VERSION, uses_tls, False, thread_index)


def exchange_preambles(connection: socket.socket, uses_tls: bool, thread_index: int) -> None:
    preamble = encode_preamble(uses_tls, thread_index)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.sendall(preamble)
    connection.recv(len(preamble), socket.MSG_WAITALL)
    cluster_id = bytes(8)
    connection.sendall(cluster_id + struct.pack("<Q", crc32c(preamble + cluster_id)))


def encode_first_record(data: bytes) -> bytes:
    """Return the first record of a plaintext connection."""
    return struct.pack("<III", len(data), len(data) ^ 0xFFFFFFFF, crc32c(data)) + data
