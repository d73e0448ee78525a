"""`volume delete` after a restore of the metadata."""

import signal

import pytest

from testbed.cluster import start_cluster
from testbed.metadata import back_up_metadata, replace_etcd, restore_metadata
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import get_output, pause_processes, signal_processes
from testbed.timing import poll_until


def delete_volume(cluster, name):
    """Return the first result from a leader that has had time to hear the volume's users."""
    results = []

    def is_deletion_answered():
        results.append(cluster.run("volume", "delete", name, check=False))
        return "does not yet know" not in results[-1].stderr

    assert poll_until(is_deletion_answered)
    return results[-1]


def test_restore_forgets_paused_writer():
    """K823: a mount starts after the metadata backup, and is paused while etcd is lost and
    restored. `volume delete` then runs without `--force`. Control: a backup after its start."""
    cluster = start_cluster("--lease-duration", "2s")
    create_file_system(cluster)
    backup_path = back_up_metadata(cluster)
    directory, mount = start_mount(cluster, "writer")
    write_and_sync(directory / "ledger", b"committed")
    if IS_CONTROL:
        back_up_metadata(cluster)
    pause_processes([mount.pid])
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path)
    cluster.wait_until_healthy()
    result = delete_volume(cluster, "db")
    signal_processes([mount.pid], signal.SIGCONT)
    check_outcome(result.returncode == 1 and "--force" in result.stderr,
                  f"expected a refusal, as the writer is open; got {get_output(result)}")


@pytest.mark.no_control
def test_restored_volume_without_later_writer_is_deleted():
    """K823: the only writer of one volume closed before the backup, and another has had none."""
    cluster = start_cluster("--lease-duration", "2s")
    create_file_system(cluster)
    cluster.create_volume("unused")
    backup_path = back_up_metadata(cluster)
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path)
    cluster.wait_until_healthy()
    for name in ("db", "unused"):
        result = delete_volume(cluster, name)
        check_outcome(result.returncode == 0, f"expected a deletion; got {get_output(result)}")
