"""Chunkservers whose logs have different sizes."""

import ctypes
import random
import re
from typing import Callable

import nbd
import pytest

from harness.cluster import Cluster, Node
from harness.command import BUILD_DIRECTORY
from harness.nbd_server import serve_nbd

CHUNK_BYTES = 10 << 30
LARGE_PAYLOAD = b"x" * (8 << 20)  # Fits a log of 64 MiB, and not one of 16 MiB.


def reformat_with_large_logs(cluster: Cluster, nodes: list[Node]) -> None:
    for node in nodes:
        cluster.kill_node(node.name)
        node.config.write_text(
            re.sub(r"log_size *=.*", 'log_size = "64MiB"', node.config.read_text()))
        for path in node.data_directory.iterdir():
            path.unlink()
        cluster.allow_new_disk(node.name)
        cluster.start_node_and_wait_until_healthy(node.name)


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster("--log-size", "16MiB")


def test_write_that_exceeds_the_backups_logs_is_refused(cluster: Cluster) -> None:
    reformat_with_large_logs(cluster, cluster.list_nodes("chunkserver")[:1])
    library = ctypes.CDLL(str(BUILD_DIRECTORY / "lib" / "libcleat.so"))
    library.cleat_get_error_message.restype = ctypes.c_char_p
    client, volume, data = ctypes.c_void_p(), ctypes.c_void_p(), ctypes.create_string_buffer(4)
    assert library.cleat_connect(bytes(cluster.config), ctypes.byref(client)) == 0
    assert library.cleat_open(client, cluster.create_volume("data", "30GiB").encode(), 1,
                              ctypes.c_int64(-1), ctypes.byref(volume)) == 0
    for chunk_index in range(3):  # Each chunk has another primary.
        offset = ctypes.c_uint64(chunk_index * CHUNK_BYTES)
        assert library.cleat_write(volume, offset, LARGE_PAYLOAD, len(LARGE_PAYLOAD), None) != 0
        assert b"exceeds 4194304" in library.cleat_get_error_message()
        assert library.cleat_write(volume, offset, b"abc", 3, None) == 0
        assert library.cleat_read(volume, offset, data, 4) == 0
        assert data.raw == b"abc\0"
    library.cleat_close(volume)
    library.cleat_disconnect(client)


def test_nbd_accepts_its_advertised_maximum_with_small_logs(cluster: Cluster) -> None:
    with serve_nbd(cluster.config, cluster.create_volume("data")) as server:
        handle = server.connect()
        payload = random.Random(1).randbytes(handle.get_block_size(nbd.SIZE_MAXIMUM))
        assert len(payload) == 4 << 20
        handle.pwrite(payload, 5)
        zeroed_bytes = len(payload) // 2 + 1
        handle.zero(zeroed_bytes, 5, nbd.CMD_FLAG_NO_HOLE)
        assert handle.pread(len(payload), 5) == bytes(zeroed_bytes) + payload[zeroed_bytes:]


def test_nbd_keeps_the_order_of_zeros_that_are_written_in_parts(cluster: Cluster) -> None:
    with serve_nbd(cluster.config, cluster.create_volume("data")) as server:
        handle = server.connect()
        cookies = [handle.aio_pwrite(b"oldest", 0),
                   handle.aio_zero(len(LARGE_PAYLOAD), 0, flags=nbd.CMD_FLAG_NO_HOLE),
                   handle.aio_pwrite(b"later", 0), handle.aio_pwrite(b"L", 0),
                   handle.aio_trim(1, 1)]
        while handle.aio_in_flight():
            handle.poll(-1)
        assert all(handle.aio_command_completed(cookie) for cookie in cookies)
        assert handle.pread(6, 0) == b"L\0ter\0"


def test_replica_catches_up_past_a_record_that_exceeds_its_log(cluster: Cluster) -> None:
    small, *large = cluster.list_nodes("chunkserver")
    reformat_with_large_logs(cluster, large)
    cluster.create_volume("data")
    cluster.wait_until_healthy()
    for node in (small, *large):
        cluster.kill_node(node.name)
    for node in large:
        cluster.start_node(node.name)
    with serve_nbd(cluster.config, "data") as server:
        server.connect().pwrite(LARGE_PAYLOAD, 0)
    cluster.start_node(small.name)
    cluster.wait_until_healthy()
    cluster.run("volume", "verify", "data")
