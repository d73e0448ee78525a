"""Sends requests to a daemon of the test's cluster, with a credential that the test has issued."""

import socket
import ssl
import struct
from pathlib import Path
from typing import Iterable

from testbed.cluster import Cluster
from testbed.transport import exchange_preambles

ENVELOPE = struct.Struct("<HHHBBQ")
REQUEST_KIND, RESPONSE_KIND = 2, 3


def issue_credential(cluster: Cluster, role: str, volume: str) -> Path:
    bundle = cluster.root / f"{role}-{volume}"
    cluster.run("credentials", "issue", "--role", role, "--volume", volume, "--output", bundle)
    config = bundle / "client.toml"
    config.write_text(config.read_text() + "polling = false\n")
    return bundle


def encode_varint(value: int) -> bytes:
    encoded = bytearray()
    while value >= 0x80:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes([*encoded, value])


def encode_field(number: int, value: int | bytes) -> bytes:
    """Encode an integer or bytes as a field of a protocol buffer."""
    if isinstance(value, int):
        return encode_varint(number << 3) + encode_varint(value)
    return encode_varint(number << 3 | 2) + encode_varint(len(value)) + value


class RpcConnection:
    def __init__(self, bundle: Path, port: int, thread_index: int = 0, timeout_s: float = 10):
        context = ssl.create_default_context(cafile=bundle / "authority.pem")
        context.check_hostname = False
        context.load_cert_chain(bundle / "credential.pem")
        connection = socket.create_connection(("127.0.0.1", port), timeout=timeout_s)
        exchange_preambles(connection, uses_tls=True, thread_index=thread_index)
        self.socket = context.wrap_socket(connection)
        self.file = self.socket.makefile("rb")
        self.call_id = 0

    def encode_request(self, method_id: int, body: bytes, payload: bytes = b"") -> bytes:
        self.call_id += 1
        header = ENVELOPE.pack(method_id, REQUEST_KIND, 0, 0, 0, self.call_id) + body
        return struct.pack("<II", len(header), len(payload)) + header + payload

    def send_requests(self, method_id: int, bodies: Iterable[bytes]) -> None:
        """The next `call_method` skips their responses."""
        self.socket.sendall(b"".join(self.encode_request(method_id, body) for body in bodies))

    def call_method(self, method_id: int, body: bytes, payload: bytes = b""
                    ) -> tuple[int, bytes, bytes]:
        """Return the response's status code, body and payload."""
        self.socket.sendall(self.encode_request(method_id, body, payload))
        while True:
            header_bytes, payload_bytes = struct.unpack("<II", self.file.read(8))
            header, response_payload = self.file.read(header_bytes), self.file.read(payload_bytes)
            _, kind, status_code, _, _, call_id = ENVELOPE.unpack_from(header)
            if (kind, call_id) == (RESPONSE_KIND, self.call_id):
                return status_code, header[ENVELOPE.size:], response_payload
