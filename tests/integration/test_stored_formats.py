"""This build opens the stored clusters in fixtures/, which the make_*_cluster.py scripts wrote."""

import errno
import json
import os

import pytest

from harness.cluster import Cluster
from harness.command import get_report, run_cleat
from harness.mount import CAN_MOUNT, mount_volume
from harness.nbd_server import serve_nbd
from harness.stored_cluster import (CLUSTER_FLAGS, generate_data, get_archive,
                                    list_data_directories, replace_stored_state, write_metadata)
from harness.volume_data import CHUNK_BYTES, MIB, assert_pattern, write_pattern

DISK_COUNTS = {get_archive(1): 1, get_archive(3): 2, get_archive(4): 1, get_archive(5): 1,
               get_archive("5-metadata-3"): 1}


def replay_operations(operations):
    """Return the contents of each MiB that an operation touched, by offset."""
    windows = {}
    for seed, offset, length in operations:
        data = generate_data(seed, length) if seed else bytes(length)
        for start in range(offset - offset % MIB, offset + length, MIB):
            begin, end = max(start, offset), min(start + MIB, offset + length)
            window = windows.setdefault(start, bytearray(MIB))
            window[begin - start:end - start] = data[begin - offset:end - offset]
    return windows


def read_nonzero_windows(path, base_offset):
    """Return each MiB of a sparse file that is not all zeros, by `base_offset` plus its offset."""
    windows, offset = {}, 0
    with open(path, "rb") as file:
        while True:
            try:
                offset = os.lseek(file.fileno(), offset, os.SEEK_DATA) // MIB * MIB
            except OSError as error:
                assert error.errno == errno.ENXIO
                return windows
            if (data := os.pread(file.fileno(), MIB, offset).ljust(MIB, b"\0")) != bytes(MIB):
                windows[base_offset + offset] = data
            offset += MIB


def export_volume(data_directory, volume_id, output_directory):
    """Return the nonzero windows of a stopped chunkserver's replicas of one volume."""
    windows = {}
    for replica in get_report("inspect", data_directory, "--export", output_directory)["replicas"]:
        if replica["volume_id"] == volume_id:
            windows |= read_nonzero_windows(
                replica["export_file"], replica["chunk_index"] * CHUNK_BYTES)
    return windows


def assert_windows_equal(cluster, volume_name, expected):
    with serve_nbd(cluster.config, volume_name, "--read-only") as server:
        handle = server.connect()
        assert [start for start, data in expected.items() if handle.pread(MIB, start) != data] == []


def assert_snapshots_equal(cluster, manifest, export_directory):
    """Check the stored snapshots, their clones, and the imports of their stored exports."""
    for name, operation_count in manifest.get("snapshots", {}).items():
        cluster.run("snapshot", "import", export_directory / f"{name}.cleat", "imported")
        expected = replay_operations(manifest["operations"][:operation_count])
        for volume_name in ("blocks", "imported"):
            assert_windows_equal(cluster, f"{volume_name}@{name}", expected)
        for clone, snapshot in manifest["clones"].items():
            if snapshot == name:
                assert_windows_equal(cluster, clone, expected)


def assert_files_equal(cluster, files):
    report = cluster.get_report("fsck", "files")
    # Since release 0.3.0, a writer keeps a deleted file for its readers for a few seconds.
    assert report["file_count"] - report["orphan_count"] == len(files)
    if not CAN_MOUNT:
        return
    with mount_volume(cluster.config, "files", "--read-only") as mount:
        found = {str(path.relative_to(mount.path)): path.read_bytes()
                 for path in mount.path.rglob("*") if path.is_file()}
    assert found == {name: generate_data(*arguments) for name, arguments in files.items()}


@pytest.mark.parametrize("metadata_source", ["etcd", "backup"])
@pytest.mark.parametrize("archive", DISK_COUNTS, ids=lambda path: path.name)
def test_stored_cluster_opens_with_every_byte(start_cluster, directory, archive, metadata_source):
    cluster = start_cluster(*CLUSTER_FLAGS, "--disks", DISK_COUNTS[archive])
    replace_stored_state(cluster, archive, directory)
    manifest = json.loads((directory / "manifest.json").read_text())
    if metadata_source == "etcd":
        write_metadata(cluster, json.loads((directory / "etcd.json").read_text()))
    else:
        cluster.start_node("controller-1")
        cluster.run("metadata", "restore", directory / "metadata.backup", cluster.get_nodes_flag())
    cluster.start()
    cluster.wait_until_healthy()
    for node in cluster.list_nodes("chunkserver"):
        # Either would mean that a replica was rebuilt from the others, and not opened.
        assert " error " not in node.log.read_text() and "rebuilt" not in node.log.read_text()
        assert [path.name for path in node.data_directory.glob("*.log*")] == ["shard-0.log"]

    volumes = {volume["name"]: volume for volume in cluster.get_report("volume", "list")["volumes"]}
    assert set(volumes) == {"blocks", "files", *manifest.get("clones", {})}
    assert volumes["blocks"]["size_bytes"] == manifest["size_bytes"]
    assert "00000000000000ab" in cluster.run("credentials", "list-revoked").stdout
    expected = replay_operations(manifest["operations"])
    assert_windows_equal(cluster, "blocks", expected)
    assert_snapshots_equal(cluster, manifest, directory)
    assert_files_equal(cluster, manifest["files"])
    for name in volumes:
        cluster.run("volume", "verify", name)
    write_pattern(cluster.config, cluster.create_volume("new"), mib_per_chunk=1)
    assert_pattern(cluster.config, "new", mib_per_chunk=1)
    if metadata_source == "etcd":
        # The replicas are identical, so one shows that every other byte of the volume is zero.
        cluster.stop()
        windows = {}
        for path in list_data_directories(cluster.get_node("chunkserver-1")):
            windows |= export_volume(path, volumes["blocks"]["volume_id"], directory / path.name)
        assert sorted(windows) == sorted(expected)
        assert [start for start, data in expected.items() if windows[start] != data] == []


def test_obsolete_shard_count_is_accepted_with_a_notice(directory):
    cluster = Cluster(directory)
    try:
        result = run_cleat("dev", "up", "--dir", directory, "--shards", 4, *CLUSTER_FLAGS)
        assert "'shards' is obsolete" in result.stderr
        node = cluster.get_node("chunkserver-1")
        for path in (node.config, directory / "cluster.toml"):
            path.write_text("shards = 4\n" + path.read_text())
        cluster.kill_node(node.name)
        cluster.start_node_and_wait_until_healthy(node.name)
        assert "'shards' is obsolete" in node.log.read_text()
    finally:
        cluster.stop()
