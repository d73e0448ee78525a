"""Chunkservers with two disks each. Most faults hit the second disk of the first chunkserver."""

import contextlib
import shutil
import signal

import pytest

from harness.background_load import run_background_load
from harness.command import get_error, run_program, wait_until
from harness.loop_devices import (fail_file_system, freeze_file_system, mount_ext4,
                                  needs_loop_devices)
from harness.prometheus import get_page, get_samples
from harness.volume_data import assert_pattern, write_pattern

CHUNKSERVER = "chunkserver-1"
SECOND_DISK = "chunkserver-1/1"
CHUNK_COUNT = 4


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster("--disks", 2, "--controllers", 1, "--log-size", "16MiB")
    cluster.create_volume("v", f"{10 * CHUNK_COUNT}GiB")
    write_pattern(cluster.config, "v", chunk_count=CHUNK_COUNT, mib_per_chunk=1)
    cluster.wait_until_healthy()
    assert all(node["replica_count"] > 0 for node in list_nodes(cluster).values())
    return cluster


def list_nodes(cluster):
    return {node["name"]: node for node in cluster.get_report("node", "list")["nodes"]}


def get_second_directory(cluster):
    return cluster.get_node(CHUNKSERVER).data_directory.with_name("data-1")


def set_directories(cluster, old, new):
    config = cluster.get_node(CHUNKSERVER).config
    assert old in config.read_text()
    config.write_text(config.read_text().replace(old, new))


def list_disks_in_service(cluster):
    samples = get_samples(cluster.get_node(CHUNKSERVER).metrics_address)
    return [series.split('"')[1] for series, value in samples.items()
            if series.startswith("cleat_disk_in_service{") and value == 1]


def wait_for_status(cluster, text):
    wait_until(lambda: text in cluster.run("status", check=False).stdout, f"'{text}' in the status")


def wait_until_only_first_disk_serves(cluster):
    wait_until(lambda: list_disks_in_service(cluster) == [CHUNKSERVER], "one disk in service")
    wait_until(lambda: get_page(cluster.get_node(CHUNKSERVER).metrics_address, "/readyz")[0] == 200,
               "the chunkserver to be ready")
    wait_until(lambda: all(CHUNKSERVER in chunk["in_sync"] for chunk in cluster.list_chunks("v")
                           if CHUNKSERVER in chunk["replicas"]), "the first disk to be in sync")


def assert_recovered(cluster, disks=(CHUNKSERVER, SECOND_DISK)):
    wait_until(lambda: list_disks_in_service(cluster) == list(disks), f"{disks} to be in service")
    cluster.wait_until_healthy()
    for chunk in cluster.list_chunks("v"):
        assert len({name.split("/")[0] for name in chunk["replicas"]}) == 3
    cluster.run("volume", "verify", "v")
    assert_pattern(cluster.config, "v", chunk_count=CHUNK_COUNT, mib_per_chunk=1)


@pytest.mark.sanitizers
def test_missing_then_emptied_disk_costs_only_its_replicas(cluster):
    second = get_second_directory(cluster)
    with run_background_load(cluster.config, "v") as load:
        cluster.kill_node(CHUNKSERVER)
        unmounted = second.rename(second.with_name("unmounted"))
        cluster.start_node(CHUNKSERVER)
        process_id = cluster.get_node(CHUNKSERVER).pid
        wait_for_status(cluster, f"the disk of node {SECOND_DISK} is out of service: {second}")
        wait_until_only_first_disk_serves(cluster)
        assert not second.exists()
        boot_count = list_nodes(cluster)[CHUNKSERVER]["boot_count"]
        load.wait_for_writes()

        unmounted.rename(second)
        assert_recovered(cluster)
        assert "rebuilt" not in cluster.get_node(CHUNKSERVER).log.read_text()

        for path in sorted(second.iterdir(), key=lambda path: path.name != "identity"):
            path.unlink(missing_ok=True)
        cluster.wait_until_refused(SECOND_DISK)
        cluster.allow_new_disk(SECOND_DISK)
        wait_until(lambda: "will be rebuilt" in cluster.get_node(CHUNKSERVER).log.read_text(),
                   "the empty directory to join")
        assert_recovered(cluster)
    assert cluster.get_node(CHUNKSERVER).pid == process_id
    assert list_nodes(cluster)[CHUNKSERVER]["boot_count"] == boot_count


def test_rolled_back_disk_is_rebuilt_and_exchanged_disks_are_refused(cluster):
    second = get_second_directory(cluster)
    snapshot = second.with_name("snapshot")
    with run_background_load(cluster.config, "v") as load:
        cluster.kill_node(CHUNKSERVER, signal.SIGTERM)
        run_program("cp", "-a", "--sparse=always", second, snapshot)
        cluster.start_node_and_wait_until_healthy(CHUNKSERVER)
        load.wait_for_writes()
        cluster.kill_node(CHUNKSERVER)

        set_directories(cluster, '"data", "data-1"', '"data-1", "data"')
        error = get_error("chunkserver", "--config", cluster.get_node(CHUNKSERVER).config)
        assert f"belongs to node {SECOND_DISK}, not {CHUNKSERVER}" in error
        set_directories(cluster, '"data-1", "data"', '"data", "data-1"')

        shutil.rmtree(second)
        snapshot.rename(second)
        cluster.start_node(CHUNKSERVER)
        cluster.wait_until_refused(SECOND_DISK)
        cluster.allow_new_disk(SECOND_DISK)
        assert_recovered(cluster)
    log = cluster.get_node("controller-1").log.read_text()
    assert f"the disk of node {SECOND_DISK} is empty, rolled back or damaged" in log
    assert f"the disk of node {CHUNKSERVER} is empty" not in log


def test_disks_are_removed_added_and_drained(cluster):
    with run_background_load(cluster.config, "v"):
        shared_bytes = list_nodes(cluster)[SECOND_DISK]["total_bytes"]
        cluster.run("node", "remove", CHUNKSERVER)
        cluster.kill_node(CHUNKSERVER, signal.SIGTERM)
        set_directories(cluster, '"data", ', '"", ')
        cluster.start_node(CHUNKSERVER)
        assert_recovered(cluster, [SECOND_DISK])
        assert list_nodes(cluster)[SECOND_DISK]["replica_count"] == CHUNK_COUNT
        # Both directories were on one file system.
        wait_until(lambda: list_nodes(cluster)[SECOND_DISK]["total_bytes"] // 2 == shared_bytes,
                   "the remaining disk to report the whole file system")

        cluster.kill_node(CHUNKSERVER, signal.SIGTERM)
        get_second_directory(cluster).with_name("new").mkdir()
        set_directories(cluster, '"", ', '"new", ')
        cluster.allow_new_disk(CHUNKSERVER)
        cluster.start_node(CHUNKSERVER)
        assert_recovered(cluster)
        cluster.run("node", "drain", SECOND_DISK)
        assert list_nodes(cluster)[CHUNKSERVER]["replica_count"] == CHUNK_COUNT
        cluster.run("node", "drain", SECOND_DISK, "--cancel")

        cluster.add_chunkserver("rack-1")
        cluster.run("node", "drain", CHUNKSERVER, "--all-disks")
        nodes = list_nodes(cluster)
        assert [nodes[name]["state"] for name in (CHUNKSERVER, SECOND_DISK)] == ["drained"] * 2
        assert_recovered(cluster)
        cluster.run("node", "remove", CHUNKSERVER, "--all-disks")
        assert not {CHUNKSERVER, SECOND_DISK} & list_nodes(cluster).keys()


def test_link_to_another_disk_is_refused(cluster):
    cluster.kill_node(CHUNKSERVER, signal.SIGTERM)
    get_second_directory(cluster).with_name("link").symlink_to("data")
    set_directories(cluster, '"data-1"', '"link"')
    cluster.start_node(CHUNKSERVER)
    wait_for_status(cluster, f"the disk of node {SECOND_DISK} is out of service")
    wait_until_only_first_disk_serves(cluster)
    assert_pattern(cluster.config, "v", chunk_count=CHUNK_COUNT, mib_per_chunk=1)


@needs_loop_devices
def test_hung_or_failed_disk_costs_only_its_replicas(cluster, directory):
    second = get_second_directory(cluster)
    cluster.kill_node(CHUNKSERVER, signal.SIGTERM)
    original = second.rename(directory / "original")
    second.mkdir()
    with contextlib.ExitStack() as stack:
        stack.enter_context(mount_ext4(directory / "image", "500M", second))
        run_program("cp", "-a", "--sparse=always", f"{original}/.", second)
        load = stack.enter_context(run_background_load(cluster.config, "v"))
        with freeze_file_system(second):
            cluster.start_node(CHUNKSERVER)
            wait_for_status(cluster, f"{second} has been starting for")
            wait_until_only_first_disk_serves(cluster)
            load.wait_for_writes()
        assert_recovered(cluster)
        boot_count = list_nodes(cluster)[CHUNKSERVER]["boot_count"]

        with freeze_file_system(second):
            wait_for_status(cluster, f"node {SECOND_DISK} has ")
            load.wait_for_writes()
            assert CHUNKSERVER in list_disks_in_service(cluster)
        assert_recovered(cluster)

        fail_file_system(second)
        wait_for_status(cluster, f"node {SECOND_DISK} has a failed disk")
        wait_until(lambda: list_nodes(cluster)[CHUNKSERVER]["replica_count"] == CHUNK_COUNT,
                   "the rebuild on the first disk")
        assert_recovered(cluster, [CHUNKSERVER])
        assert list_nodes(cluster)[CHUNKSERVER]["boot_count"] == boot_count
    cluster.kill_node(CHUNKSERVER, signal.SIGTERM)


@pytest.mark.parametrize("keys, cause", [
    ('data_directories = ["a", "b/../a/"]', "is listed twice"),
    ('data_directories = ["", ""]', "expected 1 to 64 directories"),
    ('data_directories = ["a"]\ndata_directory = "b"', "not both"),
    ('data_directories = ["a", "b"]\nadvertise = "127.0.0.1:65535"', "disk 1: invalid address"),
    ('data_directories = ["a", "b"]', "no disk can be used: node s1: data directory"),
])
def test_unusable_directory_list_is_refused(directory, keys, cause):
    config = directory / "chunkserver.toml"
    config.write_text('name = "s1"\nrack = "r1"\nlisten = "127.0.0.1:1"\nplaintext = true\n'
                      f'controllers = ["127.0.0.1:1"]\n{keys}\n')
    assert cause in get_error("chunkserver", "--config", config)
    assert list(directory.iterdir()) == [config]


@pytest.mark.parametrize("command", ["drain", "remove"])
def test_refused_command_for_all_disks_changes_none(cluster, command):
    assert "add a node first" in cluster.get_error("node", command, CHUNKSERVER, "--all-disks")
    assert {node["state"] for node in list_nodes(cluster).values()} == {"up"}
