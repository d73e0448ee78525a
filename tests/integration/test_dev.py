"""`cleat dev`."""

import concurrent.futures
import shutil
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.command import get_error, run_cleat
from harness.volume_data import assert_pattern, write_pattern


def get_port(address):
    return int(address.split(":")[1])


@pytest.mark.sanitizers
def test_cluster_restarts_with_its_data(start_cluster):
    cluster = start_cluster(name="odd 'name\", $HOME; #%d\n\udcff é")
    nodes = cluster.list_nodes()
    assert [node.role for node in nodes] == 3 * ["etcd"] + 3 * ["controller"] + 3 * ["chunkserver"]
    assert all(node.running for node in nodes)
    assert len({node.rack for node in nodes if node.role == "chunkserver"}) == 3
    write_pattern(cluster.config, cluster.create_volume("v"))

    cluster.start()
    assert cluster.list_nodes() == nodes
    cluster.signal_node("chunkserver-1", signal.SIGSTOP)
    cluster.stop()
    assert not any(node.running for node in cluster.list_nodes())
    cluster.stop()
    cluster.start()
    assert_pattern(cluster.config, "v")


@pytest.mark.sanitizers
def test_start_restarts_one_node(cluster):
    cluster.create_volume("v")
    for name in ("etcd-2", "controller-1", "chunkserver-3"):
        old_pid = cluster.get_node(name).pid
        cluster.signal_node(name, signal.SIGKILL)
        cluster.start_node(name)
        node = cluster.get_node(name)
        assert node.running and node.pid != old_pid
    cluster.wait_until_healthy()
    assert "already running" in get_error("dev", "start", "--dir", cluster.directory, "etcd-1")
    assert "'other'" in get_error("dev", "start", "--dir", cluster.directory, "other")


def test_concurrent_clusters_get_distinct_stable_ports(start_cluster):
    flags = ("--controllers", 1, "--chunkservers", 1)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        clusters = list(executor.map(lambda _: start_cluster(*flags), range(3)))
    ports = [get_port(node.address) for cluster in clusters for node in cluster.list_nodes()]
    assert len(set(ports)) == 15
    first, last = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    assert not any(first <= port <= last for port in ports)


def test_moved_cluster_restarts_although_a_port_is_taken(cluster, directory):
    write_pattern(cluster.config, cluster.create_volume("v"))
    port = get_port(cluster.get_node("controller-1").address)
    cluster.stop()
    moved = Cluster(Path(shutil.move(cluster.directory, directory / "moved")))
    with socket.create_server(("127.0.0.1", port)):
        try:
            moved.start()
            assert_pattern(moved.config, "v")
        finally:
            moved.stop()


def test_down_signals_only_its_own_processes(start_cluster, directory):
    cluster = start_cluster("--controllers", 1, "--chunkservers", 1)
    copy = Cluster(directory / "copy")
    shutil.copytree(cluster.directory, copy.directory, ignore=shutil.ignore_patterns("data"))
    copy.stop()
    assert all(node.running for node in cluster.list_nodes())

    cluster.kill_node("controller-1")
    record = cluster.directory / "controller-1" / "process"
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, cwd=record.parent) as other:
        record.write_text(f"{other.pid} {record.read_text().split(' ', 1)[1]}")
        assert not cluster.get_node("controller-1").running
        cluster.stop()
        assert other.poll() is None


def test_plaintext_cluster_and_changed_flags(start_cluster):
    cluster = start_cluster("--plaintext", "--disk-latency", "50us", "--network-latency", "25us")
    assert not (cluster.directory / "credentials").exists()
    write_pattern(cluster.config, cluster.create_volume("v"))
    up = ("dev", "up", "--dir", cluster.directory)
    assert "cannot be changed" in get_error(*up, "--chunkservers", 4)
    assert "dev down" in get_error(*up, "--lease-duration", "5s")
    cluster.stop()
    assert "lease_duration" in get_error(*up, "--lease-duration", "1ns")
    assert "1ns" not in (cluster.directory / "cluster.toml").read_text()
    cluster.start("--lease-duration", "5s")
    assert 'lease_duration = "5s"' in cluster.get_node("controller-2").config.read_text()
    assert 'disk_latency = "50us"' in cluster.get_node("chunkserver-2").config.read_text()
    assert 'network_latency = "25us"' in cluster.config.read_text()
    assert_pattern(cluster.config, "v")


@pytest.mark.parametrize("flag, value, cause", [
    ("--chunkservers", "0", "--chunkservers is 0"),
    ("--racks", "-1", "'-1' is not an integer"),
    ("--lease-duration", "10", "invalid duration '10'"),
    ("--lease-duration", "1ns", "lease_duration"),
    ("--log-size", "1KiB", "log"),
    ("--shards", "two", "not an integer"),
])
def test_invalid_flag_leaves_no_cluster(directory, flag, value, cause):
    assert cause in get_error("dev", "up", "--dir", directory, flag, value)
    assert {path.name for path in directory.iterdir()} <= {"cluster.lock"}


def test_directory_without_a_cluster_is_not_modified(directory):
    (directory / "client.toml").write_text("existing")
    for command in ("status", "down", "add"):
        assert "holds no cluster" in get_error("dev", command, "--dir", directory)
    assert "client.toml exists" in get_error("dev", "up", "--dir", directory)
    assert "cannot create" in get_error("dev", "up", "--dir", directory / "client.toml")
    assert (directory / "client.toml").read_text() == "existing"


def test_usage():
    assert "volume" in run_cleat("--help").stdout
    assert "--lease-duration" in run_cleat("dev", "up", "--help").stdout
    assert "subcommand is required" in get_error("dev")
    assert "--dir is required" in get_error("dev", "up")
    assert "unknown command 'volumes': expected one of bench," in get_error("volumes", "list")
    assert "unknown command 'ls': expected one of clone," in get_error("volume", "ls")
    assert "--timeout: a timeout must be above 0" in get_error("status", "--timeout", "0")
