"""Data and peers of a later version are refused with a message that names both versions.

The unit tests of the store, the file system and the transport cover their own formats.
"""

import base64
import signal
import socket
import struct
import threading

from crc32c import crc32c

from harness.command import get_error, wait_until
from harness.prometheus import get_page
from harness.stored_cluster import read_metadata, write_metadata
from harness.volume_data import assert_pattern, write_pattern


def test_later_data_directory_is_refused_and_kept(cluster):
    node = cluster.get_node("chunkserver-1")
    cluster.kill_node(node.name, signal.SIGTERM)
    path = node.data_directory / "identity"
    original = path.read_bytes()
    [length] = struct.unpack_from("<Q", original, 8)
    body = struct.pack("<I", 2) + original[8:16 + length]
    later = (struct.pack("<I", crc32c(body)) + body).ljust(len(original), b"\0")
    path.write_bytes(later)
    assert "format version 2, not 1" in get_error("chunkserver", "--config", node.config)
    assert path.read_bytes() == later


def test_later_metadata_is_refused_and_kept(start_cluster):
    cluster = start_cluster("--plaintext", "--controllers", 1)
    write_pattern(cluster.config, cluster.create_volume("v"))
    controller = cluster.get_node("controller-1")
    cluster.kill_node(controller.name, signal.SIGTERM)
    original = read_metadata(cluster)
    # ClusterRecord.format_version is field 2, and the last value of a field counts.
    record = base64.b64decode(original["/cleat/cluster"]) + b"\x10\x04"
    later = original | {"/cleat/cluster": base64.b64encode(record).decode()}
    write_metadata(cluster, later)
    cluster.start_node(controller.name)
    message = "the metadata has format version 4, not 1 to 3"
    wait_until(lambda: message in get_page(controller.metrics_address, "/readyz")[1], "/readyz")
    wait_until(lambda: message in cluster.run("status", "--timeout=1s", check=False).stdout,
               "the status to name the version")
    assert read_metadata(cluster) == later

    write_metadata(cluster, original)
    cluster.wait_until_healthy()
    assert_pattern(cluster.config, "v")


def test_later_transport_version_is_named(directory):
    def answer_preambles(server):
        while True:
            try:
                connection = server.accept()[0]
            except OSError:
                return
            with connection:
                connection.recv(16)
                connection.sendall(b"CLEATNET" + struct.pack("<HHI", 99, 0, 0))

    with socket.create_server(("127.0.0.1", 0)) as server:
        thread = threading.Thread(target=answer_preambles, args=[server])
        thread.start()
        config = directory / "client.toml"
        port = server.getsockname()[1]
        config.write_text(f'controllers = ["127.0.0.1:{port}"]\nplaintext = true')
        try:
            error = get_error("--config", config, "volume", "list")
        finally:
            server.shutdown(socket.SHUT_RDWR)
            thread.join()
    assert "transport version 2 and the server uses version 99" in error
