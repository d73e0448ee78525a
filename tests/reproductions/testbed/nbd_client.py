"""Runs `cleat nbd`, and sends requests to it with libnbd."""

import contextlib
import os
import time
from typing import Any

import nbd

from harness.command import CLEAT, Argument
from testbed.cluster import Cluster, get_group_id
from testbed.processes import LoggedProcess
from testbed.units import MIB

NBD_PORT = 7009  # Below the ports that `cleat dev` selects.


def start_nbd_server(cluster: Cluster, volume: str = "db", *flags: Argument
                     ) -> tuple[str, LoggedProcess]:
    """Serve on a Unix socket in the group `get_group_id("nbd")`. Return the URI and the server."""
    path = cluster.root / f"nbd-{os.urandom(4).hex()}.sock"
    server = cluster.spawn_process(CLEAT, "nbd", volume, "--socket", path, *flags,
                                   group=get_group_id("nbd"))
    server.wait_until_ready(lambda: "serving volume" in server.read_log())
    return f"nbd+unix:///?socket={path}", server


def export_volume(cluster: Cluster, volume: str = "db", *flags: Argument) -> str:
    return start_nbd_server(cluster, volume, *flags)[0]


def export_over_tcp(cluster: Cluster) -> str:
    address = f"127.0.0.1:{NBD_PORT}"
    server = cluster.spawn_process(CLEAT, "nbd", "db", "--listen", address, "--plaintext")
    server.wait_until_ready(lambda: "serving volume" in server.read_log())
    return f"nbd://{address}"


def connect_nbd(uri: str) -> Any:
    handle = nbd.NBD()
    handle.connect_uri(uri)
    return handle


def make_buffer(data_or_length: bytes | int) -> Any:
    return nbd.Buffer.from_bytearray(bytearray(data_or_length))


def poll_handle(handle: Any, duration_s: float) -> None:
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        handle.poll(20)


def wait_for_command(handle: Any, cookie: int, timeout_s: float) -> str:
    """Return "ok", the name of the errno value, or "no reply"."""
    deadline = time.monotonic() + timeout_s
    try:
        while not handle.aio_command_completed(cookie):
            if time.monotonic() > deadline:
                return "no reply"
            handle.poll(20)
    except nbd.Error as error:
        return str(error.errno or error)
    return "ok"


def write_until_full(handle: Any, max_mib: int) -> int:
    """Write 1 MiB at a time from offset 0 until an error or `max_mib`. Return the MiB written."""
    data, written_mib = os.urandom(MIB), 0
    with contextlib.suppress(nbd.Error):
        while written_mib < max_mib:
            handle.pwrite(data, written_mib * MIB)
            written_mib += 1
            time.sleep(0.01)
    return written_mib


def retry_write(handle: Any, data: bytes, timeout_s: float) -> str:
    """Repeat a write at offset 0. Return "ok", or its last errno name after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while True:
        try:
            handle.pwrite(data, 0)
            return "ok"
        except nbd.Error as error:
            if time.monotonic() > deadline:
                return str(error.errno or error)
