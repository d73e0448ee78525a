"""`cleat nbd` with libnbd, QEMU and fio."""

import json
import os
import random
import signal
import socket
import ssl
import stat
import struct
import time
from pathlib import Path
from typing import Any, Callable, Iterator

import nbd
import pytest

from harness.cluster import Cluster
from harness.command import run_program, wait_until
from harness.nbd_server import NbdServer, serve_nbd

MIB = 1 << 20
CHUNK_BYTES = 10 << 30
GREETING_BYTES = 18


@pytest.fixture
def volume(shared_cluster: Cluster, volume_name: str) -> str:
    return shared_cluster.create_volume(volume_name, "20GiB")


@pytest.fixture
def server(shared_cluster: Cluster, volume: str) -> Iterator[NbdServer]:
    with serve_nbd(shared_cluster.config, volume) as running:
        yield running


def get_error_name(request: Callable[[], object]) -> str:
    with pytest.raises(nbd.Error) as failure:
        request()
    return str(failure.value.errno)


def submit_overlapping_writes(handle: Any, expected: bytearray, count: int) -> list[int]:
    generator = random.Random(count)
    cookies = []
    for index in range(count):
        data = generator.randbytes(generator.randint(1, 300_000 if index % 16 == 0 else 5000))
        offset = generator.randrange(len(expected) - len(data))
        expected[offset:offset + len(data)] = data
        cookies.append(handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), offset))
    return cookies


def wait_for_replies(handle: Any, cookies: list[int]) -> None:
    for cookie in cookies:
        while not handle.aio_command_completed(cookie):
            handle.poll(-1)


def connect_socket(server: NbdServer) -> socket.socket:
    connection = socket.socket(socket.AF_UNIX)
    connection.connect(server.address)
    assert len(connection.recv(GREETING_BYTES, socket.MSG_WAITALL)) == GREETING_BYTES
    return connection


def start_transmission(server: NbdServer) -> socket.socket:
    """Negotiate with NBD_OPT_EXPORT_NAME."""
    connection = connect_socket(server)
    connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0))
    assert struct.unpack(">QH", connection.recv(10, socket.MSG_WAITALL))[0] == 2 * CHUNK_BYTES
    return connection


def encode_request(command: int, offset: int, length: int) -> bytes:
    return struct.pack(">IHHQQI", 0x25609513, 0, command, 1, offset, length)


def test_export_description(server: NbdServer, volume: str) -> None:
    (export,) = json.loads(run_program("nbdinfo", "--list", "--json", server.get_uri()).stdout)[
        "exports"]
    expected = {"export-name": volume, "export-size": 2 * CHUNK_BYTES, "is_read_only": False,
                "can_flush": True, "can_fua": True, "can_trim": True, "can_zero": True,
                "can_fast_zero": True, "can_multi_conn": True, "block_size_minimum": 1,
                "block_size_maximum": 32 * MIB}
    assert {key: export[key] for key in expected} == expected
    assert stat.S_IMODE(os.stat(server.address).st_mode) == 0o600


@pytest.mark.sanitizers
def test_commands_across_chunks_and_connections(server: NbdServer) -> None:
    first, second = server.connect(), server.connect()
    offset = CHUNK_BYTES - 16 * MIB - 1
    expected = bytearray(os.urandom(32 * MIB))
    first.pwrite(bytes(expected), offset, nbd.CMD_FLAG_FUA)
    second.trim(1000, offset + 1)
    first.zero(MIB, offset + 15 * MIB + 7, nbd.CMD_FLAG_FAST_ZERO)
    second.zero(5000, offset + 20 * MIB, nbd.CMD_FLAG_NO_HOLE)
    first.flush()
    for start, length in ((1, 1000), (15 * MIB + 7, MIB), (20 * MIB, 5000)):
        expected[start:start + length] = bytes(length)
    assert bool(second.pread(len(expected), offset) == expected)


@pytest.mark.sanitizers
def test_overlapping_writes_keep_order_of_arrival(server: NbdServer) -> None:
    handle, expected = server.connect(), bytearray(MIB // 2)
    wait_for_replies(handle, submit_overlapping_writes(handle, expected, 1000))
    assert bool(handle.pread(len(expected), 0) == expected)


@pytest.mark.sanitizers
def test_invalid_requests_leave_the_connection_usable(server: NbdServer) -> None:
    handle = server.connect()
    end = handle.get_size()
    assert get_error_name(lambda: handle.pwrite(b"xy", end - 1)) == "ENOSPC"
    assert get_error_name(lambda: handle.pread(2, end - 1)) == "EINVAL"
    assert get_error_name(lambda: handle.pwrite(b"x" * (33 * MIB), 0)) == "EINVAL"
    assert get_error_name(lambda: handle.cache(1, 0)) == "EINVAL"
    assert handle.pread(1, end - 1) + handle.pread(1, 0) == bytes(2)


@pytest.mark.sanitizers
def test_broken_connections_write_nothing(server: NbdServer) -> None:
    with start_transmission(server) as connection:
        connection.sendall(encode_request(1, 0, 4096) + b"x" * 4095)
    with start_transmission(server) as connection:
        connection.sendall(b"x" * 28)
        assert connection.recv(1) == b""
    assert server.connect().pread(4096, 0) == bytes(4096)


def test_client_that_stops_reading_holds_bounded_memory(server: NbdServer) -> None:
    with start_transmission(server) as connection:
        connection.sendall(encode_request(0, 0, 8 * MIB) * 200)
        other = server.connect()
        for _ in range(50):
            assert len(other.pread(8 * MIB, 0)) == 8 * MIB
        status = Path(f"/proc/{server.process.pid}/status").read_text()
        assert int(status.split("VmHWM:")[1].split()[0]) * 1024 < 200 * MIB


def test_handshake_timeout_and_connection_limit(shared_cluster: Cluster, volume: str) -> None:
    with serve_nbd(shared_cluster.config, volume, "--handshake-timeout", "3s") as server:
        assert connect_socket(server).recv(1) == b""
    with serve_nbd(shared_cluster.config, volume, "--max-connections", "1") as server:
        idle = connect_socket(server)
        handle = server.connect()
        assert idle.recv(1) == b""
        get_error_name(server.connect)
        assert handle.pread(1, 0) == b"\0"


def test_qemu_and_nbdcopy(server: NbdServer, directory: Path) -> None:
    image, uri = directory / "image", server.get_uri()
    data = os.urandom(5 * MIB) + bytes(2 * MIB) + os.urandom(MIB)
    run_program("qemu-io", "-f", "raw", uri, "-c", "write -P 7 3 9M", "-c", "read -P 7 3 9M",
                "-c", "write -z 4k 1M", "-c", "discard 2M 1M", "-c", "read -P 0 4k 1M")
    for copy in (["nbdcopy"], ["qemu-img", "convert", "-n", "-f", "raw", "-O", "raw"]):
        data = data[::-1]
        image.write_bytes(data)
        run_program(*copy, image, uri)
        assert bool(server.connect().pread(len(data), 0) == data)


def list_data_ranges(server: NbdServer) -> list[tuple[int, int]]:
    extents = json.loads(run_program("nbdinfo", "--map", "--json", server.get_uri()).stdout)
    assert sum(extent["length"] for extent in extents) == 2 * CHUNK_BYTES
    assert {extent["type"] for extent in extents} <= {0, nbd.STATE_HOLE | nbd.STATE_ZERO}
    return [(extent["offset"], extent["length"]) for extent in extents if extent["type"] == 0]


@pytest.mark.sanitizers
def test_copy_from_a_sparse_volume_skips_holes(server: NbdServer, directory: Path) -> None:
    handle, image = server.connect(), directory / "image"
    handle.trim(1 << 30, 0)
    assert list_data_ranges(server) == []
    writes = {1: b"a", 6 * MIB - 1: b"bc", CHUNK_BYTES - 1: b"de", 2 * CHUNK_BYTES - 1: b"f"}
    for offset, data in writes.items():
        handle.pwrite(data, offset)
    expected = [(0, 2 * MIB), (4 * MIB, 4 * MIB), (CHUNK_BYTES - 2 * MIB, 4 * MIB),
                (2 * CHUNK_BYTES - 2 * MIB, 2 * MIB)]
    assert list_data_ranges(server) == expected
    for copy in (["nbdcopy"], ["qemu-img", "convert", "-f", "raw", "-O", "raw"]):
        image.unlink(missing_ok=True)
        run_program(*copy, server.get_uri(), image)
        with image.open("rb") as file:
            assert {offset: os.pread(file.fileno(), len(data), offset)
                    for offset, data in writes.items()} == writes
    assert list_data_ranges(server) == expected


def test_client_without_structured_replies_reads(server: NbdServer) -> None:
    server.connect().pwrite(b"data", 5)
    with start_transmission(server) as connection:
        connection.sendall(encode_request(0, 5, 4))
        assert connection.recv(20, socket.MSG_WAITALL) == struct.pack(
            ">IIQ4s", 0x67446698, 0, 1, b"data")


def test_fio_verifies(server: NbdServer) -> None:
    run_program("fio", "--name=verify", "--ioengine=nbd", f"--uri={server.get_uri()}",
                "--rw=randwrite", "--bsrange=512-256k", "--iodepth=16", "--size=32M", "--numjobs=2",
                "--offset_increment=10G", "--verify=crc32c", "--verify_state_save=0")


@pytest.mark.parametrize("transport", ["unix", "tcp"])
def test_earlier_client_never_overwrites_a_later_one(shared_cluster: Cluster, volume: str,
                                                     transport: str) -> None:
    flags = ["--listen", "127.0.0.1:0", "--plaintext"] if transport == "tcp" else []
    with serve_nbd(shared_cluster.config, volume, *flags) as server:
        older, active = server.connect(), server.connect()
        active.pwrite(b"old", 0)
        newer = server.connect()
        run_program("qemu-io", "-f", "raw", server.get_uri(), "-c", "write -P 7 0 4k")
        for handle in (older, active, newer):
            assert get_error_name(lambda: handle.pwrite(b"old", 4095)) == "EPERM"
            assert get_error_name(lambda: handle.trim(MIB, 0)) == "EPERM"
            assert get_error_name(lambda: handle.zero(MIB, 0, nbd.CMD_FLAG_NO_HOLE)) == "EPERM"
            assert handle.pread(4098, 0) == b"\7" * 4096 + bytes(2)
        active.pwrite(b"disjoint", MIB)
        reconnected = server.connect()
        reconnected.pwrite(b"new", 0)
        assert reconnected.pread(4, 0) == b"new\7"


@pytest.mark.parametrize("history", ["opened-together", "replaced", "opened-beside-requests"])
def test_idle_connection_overwrites_others_of_its_client(shared_cluster: Cluster, volume: str,
                                                         history: str) -> None:
    with serve_nbd(shared_cluster.config, volume, "--listen", "127.0.0.1:0",
                   "--plaintext") as server:
        handles = [server.connect() for _ in range(1 if history == "opened-beside-requests" else 2)]
        handles[0].pwrite(b"first", 0)
        if history == "opened-beside-requests":
            handles.append(server.connect())
            handles[1].pwrite(b"joined", 0)
            handles[0].pread(1, 0)
        for _ in range(2 if history == "replaced" else 0):
            handles.pop(0).shutdown()
            handles.append(server.connect())
            handles[1].pwrite(b"replaced", 0)
        handles[1].pwrite(b"newer", 0)
        time.sleep(5.5)  # Exceeds the server's timeout of 5 s for a silent connection.
        handles[0].pwrite(b"older", 0)
        assert handles[1].pread(5, 0) == b"older"


@pytest.mark.parametrize("loss", ["one-before-first-write", "both"])
def test_client_overwrites_after_replacing_lost_connections(shared_cluster: Cluster, volume: str,
                                                            loss: str) -> None:
    """K1171: the client replaces each lost connection at its next use."""
    with serve_nbd(shared_cluster.config, volume, "--listen", "127.0.0.1:0",
                   "--plaintext") as server:
        handles = [server.connect(), server.connect()]
        lost_indexes = [0, 1] if loss == "both" else [1]
        for handle in handles if loss == "both" else []:
            handle.pwrite(b"first", 0)
        for index in lost_indexes:
            with socket.socket(fileno=os.dup(handles[index].aio_get_fd())) as connection:
                connection.shutdown(socket.SHUT_RDWR)
        for index in (0, 1):
            if index in lost_indexes:
                handles[index] = server.connect()
            handles[index].pwrite(b"newer", 0)
        time.sleep(5.5)  # Exceeds the server's timeout of 5 s for a silent connection.
        handles[0].pwrite(b"older", 0)
        assert handles[1].pread(5, 0) == b"older"


def test_fio_job_overwrites_after_pause(shared_cluster: Cluster, volume: str) -> None:
    """K1175: the second job connects and writes while the first is idle between its two writes."""
    with serve_nbd(shared_cluster.config, volume, "--listen", "127.0.0.1:0",
                   "--plaintext") as server:
        run_program("fio", "--ioengine=nbd", f"--uri={server.get_uri()}", "--rw=write", "--bs=4k",
                    "--size=8k", "--name=first", "--thinktime=6s", "--name=second",
                    "--startdelay=1")


@pytest.mark.parametrize("transport", ["unix", "tcp"])
def test_forked_jobs_overwrite_each_other(shared_cluster: Cluster, volume: str,
                                          transport: str) -> None:
    flags = ["--listen", "127.0.0.1:0", "--plaintext"] if transport == "tcp" else []
    with serve_nbd(shared_cluster.config, volume, *flags) as server:
        run_program("fio", "--name=shared", "--ioengine=nbd", f"--uri={server.get_uri()}",
                    "--rw=randwrite", "--bs=4k", "--size=64k", "--time_based", "--runtime=2",
                    "--numjobs=3")


def test_read_only_server_fences_nobody(shared_cluster: Cluster, volume: str,
                                        server: NbdServer) -> None:
    with serve_nbd(shared_cluster.config, volume, "--read-only") as reader:
        handle = reader.connect()
        server.connect().pwrite(b"new", 0)
        assert handle.is_read_only() and handle.pread(3, 0) == b"new"
        assert get_error_name(lambda: handle.pwrite(b"x", 0)) == "EPERM"


def test_fenced_server_never_reopens(shared_cluster: Cluster, volume: str,
                                     server: NbdServer) -> None:
    handle = server.connect()
    with serve_nbd(shared_cluster.config, volume) as successor:
        assert get_error_name(lambda: handle.pwrite(b"old", 0)) == "EPERM"
        assert get_error_name(lambda: server.connect().pwrite(b"old", CHUNK_BYTES)) == "EPERM"
        successor.connect().pwrite(b"n", 0)
        assert successor.connect().pread(3, 0) == b"n\0\0"
    assert "fenced" in server.log.read_text()


def test_bad_arguments_do_not_fence_the_writer(shared_cluster: Cluster, volume: str,
                                               server: NbdServer, directory: Path) -> None:
    (directory / "file").write_text("kept")
    cases: list[tuple[list[str], str]] = [
        (["--socket", server.address], "in use"),
        (["--socket", f"{directory}/file"], "not a socket"),
        (["--socket", f"{directory}/absent/socket"], "No such file"),
        (["--socket", f"{directory}/{'x' * 108}"], "107 bytes"),
        (["--listen", "127.0.0.1:0"], "--plaintext"),
        (["--socket", f"{directory}/socket", "--tls-private-key", "key"], "--tls-certificate"),
        (["--socket", f"{directory}/socket", "--handshake-timeout", "0s"], "above 0"),
        (["--listen", "127.0.0.1", "--plaintext"], "HOST:PORT"),
        ([], "--socket or --listen")]
    for flags, message in cases:
        assert message in shared_cluster.get_error("nbd", volume, *flags)
    assert "absent" in shared_cluster.get_error("nbd", "absent", "--socket", directory / "socket")
    assert (directory / "file").read_text() == "kept"
    server.connect().pwrite(b"x", 0)


def test_restart_replaces_abandoned_socket(shared_cluster: Cluster, volume: str,
                                           server: NbdServer) -> None:
    server.connect().pwrite(b"kept", 0)
    server.process.kill()
    server.process.wait()
    with serve_nbd(shared_cluster.config, volume, "--socket", server.address) as restarted:
        assert restarted.connect().pread(4, 0) == b"kept"
    assert not os.path.exists(server.address)


def test_new_connection_sees_growth(shared_cluster: Cluster, volume: str,
                                    server: NbdServer) -> None:
    shared_cluster.run("volume", "resize", volume, "--size", "30GiB")
    wait_until(lambda: int(server.connect().get_size()) == 3 * CHUNK_BYTES, "the new size")
    server.connect().pwrite(b"x", 3 * CHUNK_BYTES - 1)


def test_served_volume_cannot_be_deleted(shared_cluster: Cluster, volume: str) -> None:
    with serve_nbd(shared_cluster.config, volume) as server:
        error = shared_cluster.get_error("volume", "delete", volume)
        assert f"a writer in process {server.process.pid} (cleat) on host" in error
    shared_cluster.run("volume", "delete", volume)


def test_plaintext_tcp(shared_cluster: Cluster, volume: str) -> None:
    with serve_nbd(shared_cluster.config, volume, "--listen", "127.0.0.1:0", "--plaintext") as tcp:
        assert tcp.connect().pread(1, 0) == b"\0"


def is_write_refused(handle: Any) -> bool:
    try:
        handle.pwrite(b"x", 0)
    except nbd.Error:
        return True
    return False


@pytest.mark.sanitizers
def test_tls_admits_only_credentials_for_the_volume(shared_cluster: Cluster, volume: str,
                                                    directory: Path) -> None:
    def issue(name: str, *flags: str) -> Path:
        """Return a bundle that also has the file names of libnbd and QEMU."""
        bundle = directory / name
        shared_cluster.run("credentials", "issue", "--output", bundle, *flags)
        (bundle / "ca-cert.pem").symlink_to("authority.pem")
        (bundle / "client-cert.pem").symlink_to("credential.pem")
        (bundle / "client-key.pem").symlink_to("credential.pem")
        return bundle

    def connect(bundle: Path) -> Any:
        handle = nbd.NBD()
        handle.set_strict_mode(0)
        handle.set_tls(nbd.TLS_REQUIRE)
        handle.set_tls_certificates(str(bundle))
        handle.connect_tcp(*tcp.address.split(":"))
        return handle

    own = issue("server", "--role", "reader", "--volume", volume, "--hosts", "127.0.0.1")
    writer = issue("writer", "--role", "writer", "--volume", volume)
    reader = issue("reader", "--role", "reader", "--volume", volume)
    other_volume = shared_cluster.create_volume(volume + "-other")
    refused = [issue("other", "--role", "writer", "--volume", other_volume),
               issue("chunkserver", "--role", "chunkserver", "--name", "unused"),
               issue("anonymous", "--role", "reader", "--volume", volume)]
    (directory / "anonymous" / "client-cert.pem").unlink()
    with serve_nbd(shared_cluster.config, volume, "--listen", "127.0.0.1:0",
                   "--tls-authority", own / "authority.pem",
                   "--tls-certificate", own / "credential.pem") as tcp:
        data = os.urandom(3 * MIB)
        connect(writer).pwrite(data, 1)
        assert get_error_name(lambda: connect(reader).pwrite(b"x", 1)) == "EPERM"
        assert bool(connect(reader).pread(len(data), 1) == data)
        get_error_name(tcp.connect)
        for bundle in refused:
            get_error_name(lambda: connect(bundle))

        established = connect(writer)
        shared_cluster.run("credentials", "revoke", writer)
        get_error_name(lambda: connect(writer))
        wait_until(lambda: is_write_refused(established), "the revoked client is disconnected")
        assert bool(connect(reader).pread(len(data), 1) == data)


def test_disconnect_request_shuts_tls_down(shared_cluster: Cluster, volume: str,
                                           directory: Path) -> None:
    bundle = directory / "bundle"
    shared_cluster.run("credentials", "issue", "--output", bundle, "--role", "reader",
                       "--volume", volume, "--hosts", "127.0.0.1")
    context = ssl.create_default_context(cafile=bundle / "authority.pem")
    context.load_cert_chain(bundle / "credential.pem")
    context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
    with serve_nbd(shared_cluster.config, volume, "--listen", "127.0.0.1:0",
                   "--tls-authority", bundle / "authority.pem",
                   "--tls-certificate", bundle / "credential.pem") as server:
        host, port = server.address.split(":")
        connection = socket.create_connection((host, int(port)))
        connection.recv(GREETING_BYTES, socket.MSG_WAITALL)
        connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 5, 0))  # NBD_OPT_STARTTLS
        connection.recv(20, socket.MSG_WAITALL)
        with context.wrap_socket(connection, server_hostname=host,
                                 suppress_ragged_eofs=False) as session:
            session.sendall(struct.pack(">8sII", b"IHAVEOPT", 1, 0) + encode_request(2, 0, 0))
            assert len(session.recv(100)) == 10
            assert session.recv(100) == b""  # Without close_notify, this raises SSLEOFError.


def test_requests_are_held_during_failover(cluster: Cluster) -> None:
    with serve_nbd(cluster.config, cluster.create_volume("data")) as server:
        handle, expected = server.connect(), bytearray(MIB // 2)
        primary = cluster.get_node(cluster.get_primary("data"))
        cookies = submit_overlapping_writes(handle, expected, 300)
        wait_for_replies(handle, cookies[:1])
        os.kill(primary.pid, signal.SIGKILL)
        wait_for_replies(handle, cookies[1:] + submit_overlapping_writes(handle, expected, 301))
        assert bool(handle.pread(len(expected), 0) == expected)
