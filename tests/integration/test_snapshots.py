"""`cleat snapshot create`, `list` and `delete`, and reading snapshots."""

import time

import pytest

from harness.mount import CAN_MOUNT, mount_volume
from harness.nbd_server import serve_nbd
from harness.volume_data import GIB, assert_pattern, write_pattern


def list_snapshots(cluster, volume):
    return cluster.get_report("snapshot", "list", volume)["snapshots"]


@pytest.mark.sanitizers
def test_snapshot_life_cycle(shared_cluster, volume_name):
    cluster = shared_cluster
    volume = cluster.create_volume(volume_name, "20GiB")
    for seed, name in enumerate(["monday", "tuesday"]):
        write_pattern(cluster.config, volume, seed, chunk_count=2)
        cluster.run("snapshot", "create", volume, name)
    cluster.run("volume", "resize", volume, "--size", "30GiB")
    write_pattern(cluster.config, volume, seed=2, chunk_count=3)

    snapshots = list_snapshots(cluster, volume)
    assert [(entry["name"], entry["size_bytes"]) for entry in snapshots] == [
        ("monday", 20 * GIB), ("tuesday", 20 * GIB)]
    assert 0 < snapshots[0]["creation_time_seconds"] <= time.time()
    assert "monday" in cluster.run("snapshot", "list", volume).stdout
    with serve_nbd(cluster.config, f"{volume}@monday", "--read-only") as server:
        assert server.connect().get_size() == 20 * GIB
    assert_pattern(cluster.config, f"{volume}@monday", seed=0, chunk_count=2)

    cluster.run("snapshot", "delete", volume, "monday")
    assert [entry["name"] for entry in list_snapshots(cluster, volume)] == ["tuesday"]
    assert_pattern(cluster.config, f"{volume}@tuesday", seed=1, chunk_count=2)
    assert_pattern(cluster.config, volume, seed=2, chunk_count=3)
    cluster.run("volume", "verify", volume)
    assert "has 1 snapshots" in cluster.get_error("volume", "delete", volume)
    cluster.run("volume", "delete", volume, "--force")


def test_invalid_snapshot_commands(shared_cluster, volume_name, directory):
    cluster = shared_cluster
    volume = cluster.create_volume(volume_name)
    cluster.run("snapshot", "create", volume, "first")
    socket_flags = ("--socket", directory / "socket")
    for arguments, message in [
        (("snapshot", "create", volume, "first"), "already exists"),
        (("snapshot", "create", volume, "a@b"), "invalid snapshot name"),
        (("snapshot", "create", "absent", "first"), "volume absent does not exist"),
        (("snapshot", "delete", volume, "absent"), f"{volume}@absent does not exist"),
        (("nbd", f"{volume}@absent", "--read-only", *socket_flags), "@absent does not exist"),
        (("nbd", f"{volume}@first", *socket_flags), "read-only"),
    ]:
        assert message in cluster.get_error(*arguments)


@pytest.mark.skipif(not CAN_MOUNT, reason="needs FUSE")
def test_mount_of_a_snapshot(shared_cluster, volume):
    with mount_volume(shared_cluster.config, volume) as writer:
        (writer.path / "file").write_text("before")
        shared_cluster.run("snapshot", "create", volume, "first")
        (writer.path / "file").write_text("after")
        (writer.path / "other").touch()
        with mount_volume(shared_cluster.config, f"{volume}@first", "--read-only") as snapshot:
            assert {path.name: path.read_text() for path in snapshot.path.iterdir()} == {
                "file": "before"}
        shared_cluster.run("fsck", f"{volume}@first")
