"""`cleat volume clone`."""

import pytest

from harness.mount import CAN_MOUNT, mount_volume
from harness.volume_data import GIB, assert_pattern, write_pattern


@pytest.mark.sanitizers
def test_clone_life_cycle(shared_cluster, volume_name):
    cluster = shared_cluster
    parent = cluster.create_volume(volume_name, "20GiB")
    clone, second_clone = f"{parent}-clone", f"{parent}-second"
    write_pattern(cluster.config, parent, seed=0, chunk_count=2)
    cluster.run("snapshot", "create", parent, "base")
    cluster.run("volume", "resize", parent, "--size", "30GiB")
    write_pattern(cluster.config, parent, seed=1, chunk_count=3)

    report = cluster.get_report("volume", "clone", f"{parent}@base", clone, "--iops", "50000")
    assert (report["size_bytes"], report["iops_limit"]) == (20 * GIB, 50000)
    assert_pattern(cluster.config, clone, seed=0, chunk_count=2)
    cluster.run("snapshot", "create", clone, "unchanged")
    cluster.run("volume", "resize", clone, "--size", "30GiB")
    write_pattern(cluster.config, clone, seed=2, chunk_count=3)
    assert_pattern(cluster.config, f"{parent}@base", seed=0, chunk_count=2)
    cluster.run("snapshot", "delete", parent, "base")
    assert_pattern(cluster.config, parent, seed=1, chunk_count=3)
    cluster.run("volume", "delete", parent, "--force")

    cluster.run("volume", "clone", f"{clone}@unchanged", second_clone)
    assert_pattern(cluster.config, clone, seed=2, chunk_count=3)
    cluster.run("volume", "verify", clone)
    cluster.run("volume", "delete", clone, "--force")
    assert_pattern(cluster.config, second_clone, seed=0, chunk_count=2)
    cluster.run("volume", "verify", second_clone)
    cluster.run("volume", "delete", second_clone, "--force")


def test_invalid_clone_commands(shared_cluster, volume_name):
    cluster = shared_cluster
    volume = cluster.create_volume(volume_name)
    cluster.run("snapshot", "create", volume, "first")
    for source, name, message in [
        (volume, "clone", "must be VOLUME@SNAPSHOT"),
        (f"{volume}@absent", "clone", f"{volume}@absent does not exist"),
        ("absent@first", "clone", "volume absent does not exist"),
        (f"{volume}@first", volume, "already exists"),
        (f"{volume}@first", "a@b", "invalid volume name"),
    ]:
        assert message in cluster.get_error("volume", "clone", source, name)


@pytest.mark.skipif(not CAN_MOUNT, reason="needs FUSE")
def test_mount_of_a_clone(shared_cluster, volume):
    clone = f"{volume}-clone"
    with mount_volume(shared_cluster.config, volume) as parent:
        (parent.path / "file").write_text("before")
        shared_cluster.run("snapshot", "create", volume, "base")
        (parent.path / "file").write_text("after")
    shared_cluster.run("volume", "clone", f"{volume}@base", clone)
    with mount_volume(shared_cluster.config, clone) as writer:
        (writer.path / "other").write_text("new")
    with mount_volume(shared_cluster.config, clone, "--read-only") as reader:
        assert {path.name: path.read_text() for path in reader.path.iterdir()} == {
            "file": "before", "other": "new"}
    shared_cluster.run("fsck", clone)
