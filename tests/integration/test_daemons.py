"""Configuration errors, malformed input, shutdown and crash recovery of the daemons."""

import os
import random
import re
import socket
import ssl
import subprocess
import tempfile
import time
import urllib.request

import pytest

from harness.background_load import run_background_load
from harness.command import (BUILD_DIRECTORY, CLEAT, COMMAND_TIMEOUT_S, get_error, run_cleat,
                             run_program, wait_until)
from harness.nbd_server import serve_nbd
from harness.volume_data import assert_pattern, write_pattern

CHUNKSERVER_CONFIG = """name = "a"
rack = "r"
listen = "127.0.0.1:{port}"
data_directory = "data"
controllers = ["127.0.0.1:{port}"]
plaintext = true
allow_volatile_storage = true
"""


@pytest.fixture
def occupied_port():
    with socket.create_server(("127.0.0.1", 0)) as server:
        yield server.getsockname()[1]


@pytest.mark.parametrize("old, new, cause", [
    ('rack = "r"', 'rakc = "r"', ":2: rakc: unknown key"),
    ('rack = "r"', "rack = 1", ":2: rack: expected a string"),
    ('rack = "r"', "", "rack: this key is required"),
    ('rack = "r"', 'rack = "r', ":2: invalid TOML"),
    ('listen = "127.0.0.1:', 'listen = "x', ":3: listen: invalid address"),
    ("plaintext = true", "", "tls: exactly one"),
    ("plaintext = true", "plaintext = true\nlog_size = 5", ":7: log_size: expected a size"),
    ("plaintext = true", "version = 2", "unsupported version 2"),
    ("plaintext = true", "plaintext = true\nlimits.max_connections = 0", "must not be 0"),
    ("plaintext = true", 'tls = {authority = "a.pem", certificate = "b.pem"}', "b.pem"),
    ('"data"', '"config.toml"', "cannot create directory"),
    ("", "", "Address already in use"),
])
def test_invalid_chunkserver_config(directory, occupied_port, old, new, cause):
    config = directory / "config.toml"
    config.write_text(CHUNKSERVER_CONFIG.format(port=occupied_port).replace(old, new))
    assert cause in get_error("chunkserver", "--config", config)


def test_chunkserver_refuses_tmpfs_by_default(directory, occupied_port):
    config = directory / "config.toml"
    with tempfile.TemporaryDirectory(dir="/dev/shm") as data_directory:
        text = CHUNKSERVER_CONFIG.format(port=occupied_port).replace(
            '"data"', f'"{data_directory}"')
        config.write_text(text.replace("allow_volatile_storage = true", ""))
        assert f"{data_directory} is on tmpfs" in get_error("chunkserver", "--config", config)
        config.write_text(text)
        assert "Address already in use" in get_error("chunkserver", "--config", config)


def test_chunkserver_waits_for_the_port_of_its_killed_predecessor(directory):
    config, log = directory / "config.toml", directory / "log"
    with socket.create_server(("127.0.0.1", 0)) as server, log.open("w") as output:
        config.write_text(CHUNKSERVER_CONFIG.format(port=server.getsockname()[1]))
        process = subprocess.Popen([CLEAT, "chunkserver", "--config", config], stderr=output)
        time.sleep(0.5)
    try:
        wait_until(lambda: "listen" in log.read_text(), "the result of bind")
        assert "is listening on" in log.read_text()
    finally:
        process.kill()
        process.wait()


def test_chunkserver_does_not_reuse_closed_standard_descriptors(directory):
    config = directory / "config.toml"
    with socket.create_server(("127.0.0.1", 0)) as server:
        config.write_text(CHUNKSERVER_CONFIG.format(port=server.getsockname()[1]))
    process = subprocess.Popen(
        ["sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh", CLEAT, "chunkserver", "--config", config])
    try:
        wait_until((directory / "data" / "lock").exists, "the lock file")
        paths = [os.readlink(f"/proc/{process.pid}/fd/{descriptor}") for descriptor in range(3)]
        assert paths == ["/dev/null"] * 3
    finally:
        process.kill()
        process.wait()


@pytest.mark.parametrize("command", ["controller", "chunkserver", "status"])
def test_unusable_config_file(directory, command):
    assert "CLEAT_CONFIG" in get_error(command)
    assert "No such file" in get_error(command, "--config", directory / "absent")
    assert "Is a directory" in get_error(command, "--config", directory)
    (directory / "binary").write_bytes(random.Random(0).randbytes(4096))
    assert "invalid TOML" in get_error(command, "--config", directory / "binary")


def test_config_from_environment_with_byte_order_mark_and_crlf(shared_cluster, monkeypatch):
    config = shared_cluster.directory / "windows.toml"
    config.write_text(shared_cluster.config.read_text(), encoding="utf-8-sig", newline="\r\n")
    monkeypatch.setenv("CLEAT_CONFIG", str(config))
    assert "chunkserver-1" in run_cleat("node", "list").stdout


def test_controller_logs_an_etcd_member_that_is_down_from_its_start(cluster):
    log = cluster.get_node("controller-1").log
    cluster.kill_node("controller-1")
    cluster.kill_node("etcd-1")
    log.write_text("")
    cluster.start_node("controller-1")
    warning = f"etcd member {cluster.get_node('etcd-1').address} is unavailable"
    wait_until(lambda: warning in log.read_text(), "the warning")


def test_io_uring_unavailable(directory, occupied_port):
    config = directory / "config.toml"
    config.write_text(CHUNKSERVER_CONFIG.format(port=occupied_port))
    result = run_program(BUILD_DIRECTORY / "bin" / "run_without_system_call", "io_uring_setup",
                         CLEAT, "chunkserver", "--config", config, check=False)
    assert result.returncode == 1 and "io_uring" in result.stderr


def test_controller_reports_each_thread_that_does_not_start(directory, occupied_port):
    config, log = directory / "config.toml", directory / "log"
    with socket.create_server(("127.0.0.1", 0)) as first, \
            socket.create_server(("127.0.0.1", 0)) as second:
        address, metrics_address = (f"127.0.0.1:{s.getsockname()[1]}" for s in (first, second))
    config.write_text(f'''name = "a"
listen = "{address}"
plaintext = true
etcd.addresses = ["127.0.0.1:{occupied_port}"]
etcd.plaintext = true
metrics.listen = "{metrics_address}"
''')
    errors = ""
    for thread_limit in range(20):
        environment = {**os.environ, "THREAD_LIMIT": str(thread_limit),
                       "LD_PRELOAD": str(BUILD_DIRECTORY / "lib/libthread_limit.so")}
        with log.open("w") as output:
            process = subprocess.Popen([CLEAT, "controller", "--config", config], stderr=output,
                                       env=environment)
        try:
            wait_until(lambda: process.poll() is not None or " ready\n" in log.read_text(),
                       "the controller to exit or start")
            if process.poll() is None:  # It has no thread left for the connection.
                url = f"http://{metrics_address}/healthz"
                with urllib.request.urlopen(url, timeout=COMMAND_TIMEOUT_S) as response:
                    assert response.status == 200
                break
            assert process.returncode == 1 and "cannot start a thread" in log.read_text()
            errors += log.read_text()
        finally:
            process.kill()
            process.wait()
    assert "etcd client" in errors and "cannot serve metrics" in errors


def test_data_directory_in_use(shared_cluster):
    node = shared_cluster.get_node("chunkserver-1")
    assert f"{node.data_directory} is in use" in get_error("chunkserver", "--config", node.config)
    assert shared_cluster.get_node(node.name) == node


def test_foreign_data_directory_is_refused_and_kept(cluster, start_cluster):
    write_pattern(cluster.config, cluster.create_volume("v"))
    cluster.stop()
    other = start_cluster()
    other.kill_node("chunkserver-1")

    def get_start_error(node, old, new):
        config = node.config.with_name("changed.toml")
        config.write_text(node.config.read_text().replace(old, new))
        return get_error("chunkserver", "--config", config)

    node = other.get_node("chunkserver-1")
    for name, cause in (("chunkserver-1", "cluster"), ("chunkserver-2", "chunkserver-2")):
        foreign_directory = cluster.get_node(name).data_directory
        assert cause in get_start_error(node, '"data"', f'"{foreign_directory}"')
    assert "credential" in get_start_error(node, '"chunkserver-1"', '"chunkserver-9"')
    cluster.start()
    cluster.run("volume", "verify", "v")
    assert_pattern(cluster.config, "v")


@pytest.mark.sanitizers
def test_malformed_frames_end_only_their_connection(shared_cluster, volume_name):
    cluster = shared_cluster
    nodes = cluster.list_nodes()
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.load_verify_locations(cluster.directory / "credentials/administrator/authority.pem")
    context.load_cert_chain(cluster.directory / "credentials/administrator/credential.pem")
    generator = random.Random(0)
    with run_background_load(cluster.config, cluster.create_volume(volume_name)):
        for node in cluster.list_nodes("controller") + cluster.list_nodes("chunkserver"):
            host, port = node.address.split(":")
            for wrap in (lambda connection: connection, context.wrap_socket):
                for data in (b"\0" * 4096, b"\xff" * 4096, generator.randbytes(4096)):
                    with socket.create_connection((host, int(port)), timeout=60) as connection:
                        send_until_closed(wrap, connection, data)
    assert cluster.list_nodes() == nodes


def send_until_closed(wrap, connection, data):
    try:
        with wrap(connection) as stream:
            stream.sendall(data)
            while stream.recv(4096):
                pass
    except (ConnectionError, ssl.SSLError):
        pass


@pytest.mark.parametrize("name", ["controller-1", "chunkserver-1"])
def test_daemon_raises_its_descriptor_limit_and_exits_with_zero(cluster, name):
    cluster.kill_node(name)
    node = cluster.get_node(name)
    command = ["prlimit", "--nofile=256:", CLEAT, node.role, "--config", node.config]
    with node.log.open("w") as log, subprocess.Popen(command, stderr=log) as process:
        try:
            wait_until(lambda: "info ready" in node.log.read_text(), "the daemon")
            with open(f"/proc/{process.pid}/limits") as limits:
                assert re.search(r"Max open files +(\d+) +\1 ", limits.read())
        finally:
            process.terminate()
    assert process.returncode == 0


def test_fio_data_survives_log_wraps_and_the_death_of_every_process(cluster):
    def run_fio(*flags):
        # 320 MiB, on one shard whose log holds 64 MiB.
        with serve_nbd(cluster.config, "v") as server:
            run_program("fio", "--name=wrap", "--ioengine=nbd", f"--uri={server.get_uri()}",
                        "--rw=randwrite", "--bssplit=4k/30:16k/50:64k/15:512k/5", "--size=320m",
                        "--iodepth=32", "--verify=crc32c", "--verify_fatal=1",
                        "--verify_state_save=0", *flags)

    cluster.create_volume("v")
    run_fio()
    cluster.kill_all_nodes()
    cluster.start()
    run_fio("--verify_only=1")
    cluster.run("volume", "verify", "v")
