"""`cleat volume`, `cleat status` and `cleat node list`."""

import json
import signal

import pytest

from harness.command import wait_until
from harness.nbd_server import serve_nbd
from harness.volume_data import GIB, MIB, assert_pattern, write_pattern

CHUNKSERVERS = {"chunkserver-1", "chunkserver-2", "chunkserver-3"}


def list_volume_names(cluster):
    return [volume["name"] for volume in cluster.get_report("volume", "list")["volumes"]]


def get_node_states(cluster):
    return {node["name"]: node["state"] for node in cluster.get_report("node", "list")["nodes"]}


@pytest.mark.sanitizers
def test_volume_life_cycle(shared_cluster, volume_name):
    cluster = shared_cluster
    cluster.create_volume(volume_name, "20GiB")
    assert volume_name in list_volume_names(cluster)
    write_pattern(cluster.config, volume_name, chunk_count=2)
    cluster.run("volume", "resize", volume_name, "--size", "25GiB")
    info = cluster.get_report("volume", "info", volume_name)
    assert (info["name"], info["size_bytes"], info["writer_epoch"]) == (volume_name, 25 * GIB, 1)
    assert [chunk["index"] for chunk in info["chunks"]] == [0, 1, 2]
    for chunk in info["chunks"]:
        assert set(chunk["replicas"]) == CHUNKSERVERS
        assert cluster.get_primary(volume_name, chunk["index"]) in CHUNKSERVERS
        assert chunk["epoch"] >= 1
    assert "25GiB" in cluster.run("volume", "info", volume_name).stdout
    assert_pattern(cluster.config, volume_name, chunk_count=2)
    assert cluster.get_report("volume", "verify", volume_name)["identical_chunk_count"] == 3

    cluster.run("volume", "delete", volume_name)
    assert volume_name not in list_volume_names(cluster)
    with serve_nbd(cluster.config, cluster.create_volume(volume_name)) as server:
        assert not any(server.connect().pread(MIB, 0))


def test_largest_volume_is_thin(cluster):
    def get_used_bytes():
        directory = cluster.get_node("chunkserver-1").data_directory
        return sum(path.stat().st_blocks * 512 for path in directory.iterdir())

    initial_bytes = get_used_bytes()
    cluster.create_volume("v", "40TiB")
    assert cluster.get_report("volume", "verify", "v")["identical_chunk_count"] == 4096
    assert get_used_bytes() < initial_bytes + 64 * MIB


@pytest.mark.parametrize("size, cause", [
    ("9GiB", "10"), ("0", "10"), ("41TiB", "40"), ("20", "'20'"), ("20Gb", "'20Gb'"),
    ("-20GiB", "-20GiB"), ("99999999999TiB", "too large"),
])
def test_invalid_size(shared_cluster, volume_name, size, cause):
    assert cause in shared_cluster.get_error("volume", "create", volume_name, f"--size={size}")
    assert volume_name not in list_volume_names(shared_cluster)


@pytest.mark.parametrize("name", ["", "a/b", "..", "a b", "a\nb", "a\udcffb", 1000 * "a"],
                         ids=lambda name: ascii(name[:5]))
def test_invalid_name(shared_cluster, name):
    assert "name" in shared_cluster.get_error("volume", "create", name, "--size", "10GiB").lower()
    assert name not in list_volume_names(shared_cluster)


@pytest.mark.parametrize("command", [["info"], ["delete"], ["verify"], ["resize", "--size=1TiB"]])
def test_unknown_volume(shared_cluster, volume_name, command):
    assert volume_name in shared_cluster.get_error("volume", *command, volume_name)


def test_duplicate_name_and_shrinking_are_refused(shared_cluster, volume_name):
    cluster = shared_cluster
    cluster.create_volume(volume_name, "20GiB")
    assert "exists" in cluster.get_error("volume", "create", volume_name, "--size", "20GiB")
    assert "shrink" in cluster.get_error("volume", "resize", volume_name, "--size", "10GiB")
    assert cluster.get_report("volume", "info", volume_name)["size_bytes"] == 20 * GIB


def test_volume_needs_three_racks(start_cluster):
    cluster = start_cluster("--racks", 2)
    assert "racks" in cluster.get_error("volume", "create", "v", "--size", "10GiB")
    assert list_volume_names(cluster) == []
    assert "rack" in cluster.get_error("dev", "add", "--dir", cluster.directory, "--rack", "a b")
    assert len(cluster.list_nodes("chunkserver")) == 3
    name = cluster.add_chunkserver("third")
    assert name in cluster.list_chunks(cluster.create_volume("v"))[0]["replicas"]


def test_status_and_verify_report_an_absent_replica(cluster):
    write_pattern(cluster.config, cluster.create_volume("v"))
    cluster.wait_until_healthy()
    assert cluster.get_report("status")["controller_leader"].startswith("controller-")
    name = cluster.get_primary("v")
    cluster.kill_node(name)
    wait_until(lambda: not cluster.get_report("status")["healthy"], "an unhealthy status")
    wait_until(lambda: name in cluster.run("status").stdout, "the node in the status")
    expected_states = dict.fromkeys(CHUNKSERVERS, "up") | {name: "down"}
    wait_until(lambda: get_node_states(cluster) == expected_states, "the node to be listed as down")
    assert "unhealthy" in cluster.get_error("status", "--check")
    assert "chunk 0" in cluster.get_error("volume", "verify", "v", "--timeout", "1s")
    cluster.start_node(name)
    cluster.run("volume", "verify", "v")


def test_commands_follow_the_controller_leader(cluster):
    leader = cluster.get_report("status")["controller_leader"]
    cluster.signal_node(leader, signal.SIGSTOP)
    cluster.create_volume("v")
    assert cluster.get_report("status")["controller_leader"] != leader
    cluster.stop()
    result = cluster.run("status", "--timeout", "1s", "--json", check=False)
    assert result.returncode == 1 and "no controller leader" in result.stderr
    assert json.loads(result.stdout)["healthy"] is False
