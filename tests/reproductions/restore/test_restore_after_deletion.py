"""Restores of a backup from before a deletion that no chunkserver has seen."""

import shutil
import time

import pytest

from harness.command import run_cleat
from testbed.client import write_and_close
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.metadata import back_up_metadata, replace_etcd, restore_metadata
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.timing import poll_until


def get_state_directory(cluster, name):
    return cluster.directory / name / f"{name}-state"


def is_served(cluster):
    volume = cluster.query_json("volume", "info", "db")
    return any(chunk.get("primary") for chunk in volume.get("chunks", []))


@pytest.mark.parametrize("variant", ["administrator", "other-config", "stopped-controller"])
def test_restore_undoes_deletion(variant):
    """K8: a volume is deleted while every chunkserver is stopped, and then etcd is lost. Only the
    administrator's machine keeps its files, or only one controller, which runs if the restore asks
    for it. With `other-config`, the deletion and the restore use different configuration files.
    Control: the controllers keep running."""
    cluster = start_cluster("--lease-duration", "3s")
    cluster.create_volume()
    write_and_close({0: "old"})
    backup_path = back_up_metadata(cluster)
    cluster.kill_nodes(CHUNKSERVERS)
    bundle_config = cluster.directory / "credentials" / "administrator" / "client.toml"
    run_cleat("--config", bundle_config if variant == "other-config" else cluster.config,
              "volume", "delete", "db", "--force")
    if variant == "administrator":  # Leaves only the record beside the configuration.
        (shared_path,) = cluster.directory.glob("credentials/controllers-*.deletions")
        shared_path.unlink()
    names, witness = cluster.list_names("controller"), cluster.get_leader()
    if not IS_CONTROL:
        if variant == "stopped-controller":
            names.remove(witness)
            for path in cluster.directory.rglob("*.deletions"):
                path.unlink()
            time.sleep(2)  # A controller saves a deletion within 100 ms.
        cluster.kill_nodes(cluster.list_names())
        for name in names:
            shutil.rmtree(get_state_directory(cluster, name))
        for name in cluster.list_names("etcd"):
            shutil.rmtree(cluster.get_data_directory(name))
        cluster.try_start_nodes([*cluster.list_names("etcd"), *names])
        cluster.get_leader()
    else:
        replace_etcd(cluster)
    if "does not answer" in restore_metadata(cluster, backup_path, check=False).stderr:
        assert witness not in names
        cluster.try_start_node(witness)
        restore_metadata(cluster, backup_path)
    cluster.try_start_nodes(CHUNKSERVERS)
    advice = "volume db was deleted after the backup"
    assert poll_until(lambda: advice in cluster.get_status_text() or is_served(cluster), 60)
    check_outcome(advice in cluster.get_status_text(),
                  f"expected '{advice}'; got {cluster.get_status_text()}")


def test_deletion_under_another_restore_replaces_record():
    """K8: the record of a deletion must outlast a deletion under another restore, as in a
    rehearsal. A repeated command must write the record that a killed one has not."""
    cluster = start_cluster("--controllers", "1", "--lease-duration", "3s")
    cluster.create_volume()
    backup_path = back_up_metadata(cluster)
    cluster.run("volume", "delete", "db", "--force")
    (record_path,) = cluster.directory.glob("*.deletions")
    record_path.unlink()
    assert "does not exist" in cluster.get_error("volume", "delete", "db")
    check_outcome(record_path.exists(), "expected the repeated command to record the deletion")
    first_list = record_path.read_bytes()[4:]  # After the checksum.
    restore_metadata(cluster, backup_path)
    cluster.run("volume", "delete", "db", "--force")
    contents = record_path.read_bytes()[4:]
    check_outcome(contents != first_list and contents.endswith(first_list),
                  "expected the second record beside the first")


def test_restore_ignores_deletion_in_cloned_cluster():
    """K8: a configuration with other controllers may be that of a cloned cluster, so its record in
    the credential directory must not withhold a volume. The test deletes the volume through such a
    configuration, and removes all other evidence of that."""
    cluster = start_cluster("--controllers", "1", "--lease-duration", "3s")
    cluster.create_volume()
    write_and_close({0: "old"})
    backup_path = back_up_metadata(cluster)
    cluster.kill_nodes(CHUNKSERVERS)
    clone_config = cluster.directory / "clone.toml"
    clone_config.write_text(cluster.config.read_text().replace("127.0.0.1", "localhost"))
    run_cleat("--config", clone_config, "volume", "delete", "db", "--force")
    assert list((cluster.directory / "credentials").glob("*.deletions"))
    (name,) = cluster.list_names("controller")
    cluster.kill_node(name)
    shutil.rmtree(get_state_directory(cluster, name))
    cluster.kill_nodes(cluster.list_names("etcd"))
    for member in cluster.list_names("etcd"):
        shutil.rmtree(cluster.get_data_directory(member))
    cluster.try_start_nodes([*cluster.list_names("etcd"), name])
    cluster.get_leader()
    restore_metadata(cluster, backup_path)
    cluster.try_start_nodes(CHUNKSERVERS)
    check_outcome(poll_until(lambda: is_served(cluster), 60),
                  f"expected the volume to be served; got {cluster.get_status_text()}")
