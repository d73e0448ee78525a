"""Which files `cleat metadata backup --overwrite` replaces."""


def test_backup_follows_symbolic_link(shared_cluster, directory):
    (directory / "archive").mkdir()
    link_path, target_path = directory / "backup", directory / "archive" / "backup"
    link_path.symlink_to("archive/backup")
    shared_cluster.run("metadata", "backup", link_path)
    shared_cluster.create_volume("after-first-backup")
    shared_cluster.run("metadata", "backup", link_path, "--overwrite")
    assert link_path.is_symlink()
    assert b"after-first-backup" in target_path.read_bytes()


def test_backup_of_another_cluster_is_not_replaced(cluster, shared_cluster, directory):
    path = directory / "backup"
    shared_cluster.run("metadata", "backup", path)
    contents = path.read_bytes()
    assert "it is of cluster" in cluster.get_error("metadata", "backup", path, "--overwrite")
    assert path.read_bytes() == contents


def test_backup_is_not_replaced_during_a_restore(cluster, directory):
    path = directory / "backup"
    cluster.create_volume("v")
    cluster.run("metadata", "backup", path)
    contents = path.read_bytes()
    cluster.kill_node("chunkserver-1")
    cluster.run("metadata", "restore", path, cluster.get_nodes_flag(), "--overwrite")
    assert "was not replaced" in cluster.get_error("metadata", "backup", path, "--overwrite")
    assert path.read_bytes() == contents
    cluster.run("metadata", "backup", directory / "other-backup")

    cluster.start_node_and_wait_until_healthy("chunkserver-1")
    cluster.run("metadata", "backup", path, "--overwrite")
    assert path.read_bytes() != contents
