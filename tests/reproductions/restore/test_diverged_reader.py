"""Readers of the file system that stay running while their volume's history changes."""

import ctypes
import os
import time

import pytest

from harness.command import BUILD_DIRECTORY, CLEAT
from testbed.cluster import start_cluster
from testbed.conditions import wait_until_out_of_sync
from testbed.metadata import back_up_metadata, replace_etcd, restore_metadata
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import get_output
from testbed.timing import poll_until
from testbed.units import BLOCK_SIZE

PFS_RD = 0x11


def make_contents(name):
    return name.encode().ljust(16, b".") * (BLOCK_SIZE // 16)


def describe_contents(data):
    return data[:16].rstrip(b".").decode(errors="replace") if any(data) else f"{len(data)} zeros"


def stop_process(process):
    process.terminate()
    assert process.wait(30) == 0, process.read_log()


def write_files(cluster, *names):
    """Create each file with its own name as its contents, in a mount that ends cleanly."""
    path, mount = start_mount(cluster, "writer")
    for name in names:
        write_and_sync(path / name, make_contents(name))
    stop_process(mount)


def read_mounted_files(path, names):
    """Return the description of the contents, or the error, by file name."""
    results = {}
    for name in names:
        try:
            results[name] = describe_contents((path / name).read_bytes())
        except OSError as error:
            results[name] = error.strerror
    return results


class MountReader:
    def __init__(self, cluster, directory_name):
        self.path, self.process = start_mount(cluster, directory_name, "--read-only")

    def read_files(self, names):
        return read_mounted_files(self.path, names)


class DaemonReader:
    def __init__(self, cluster, directory_name):
        self.path = cluster.root / directory_name / "db.sock"
        self.path.parent.mkdir()
        self.process = cluster.spawn_process(CLEAT, "files", "db", "--socket", self.path,
                                             "--read-only")
        self.process.wait_until_ready(lambda: "serving the files" in self.process.read_log())
        os.environ["CLEAT_SOCKET_DIRECTORY"] = str(self.path.parent)
        self.library = ctypes.CDLL(str(BUILD_DIRECTORY / "lib" / "libpfsd.so"), use_errno=True)
        assert self.library.pfsd_mount(None, b"db", 1, PFS_RD) == 0

    def read_files(self, names):
        results = {}
        for name in names:
            buffer = ctypes.create_string_buffer(BLOCK_SIZE)
            descriptor = self.library.pfsd_open(f"/db/{name}".encode(), os.O_RDONLY, 0)
            length = -1 if descriptor == -1 else self.library.pfsd_pread(
                descriptor, buffer, ctypes.c_size_t(BLOCK_SIZE), ctypes.c_int64(0))
            results[name] = (os.strerror(ctypes.get_errno()) if length < 0
                             else describe_contents(buffer.raw[:length]))
        return results


def lose_file_in_forced_recovery(reader_class):
    """Return the cluster and a reader that has read the file `table-1`, which the recovery lost.
    In the control, the reader starts after the recovery."""
    cluster = start_cluster("--controllers", "1", "--lease-duration", "3s")
    create_file_system(cluster)
    write_files(cluster, "table-0")
    primary, (backup, survivor) = cluster.get_primary(), cluster.get_backups()
    reader = None if IS_CONTROL else reader_class(cluster, "reader")
    cluster.stop_node(survivor)
    wait_until_out_of_sync(cluster, survivor)
    write_files(cluster, "table-1")
    assert IS_CONTROL or reader.read_files(["table-1"]) == {"table-1": "table-1"}
    cluster.kill_nodes([primary, backup])
    for name in (primary, backup):
        cluster.replace_disk(name)
    cluster.try_start_nodes([primary, backup, survivor])
    assert poll_until(lambda: "force-recover" in cluster.get_status_text())
    log_step(get_output(cluster.run("volume", "force-recover", "db", "--accept-data-loss")))
    cluster.wait_until_healthy()
    return cluster, reader or reader_class(cluster, "reader")


def list_wrong_results(results, existing_names):
    """An I/O error is no wrong answer."""
    missing = os.strerror(2)
    return {name: result for name, result in results.items()
            if result not in (name if name in existing_names else missing, os.strerror(5))}


@pytest.mark.parametrize("variant", ["mount", "daemon"])
def test_reader_follows_diverged_journal(variant):
    """K683: a reader stays running through a forced recovery that loses the file `table-1`. A new
    writer then creates `table-2`. Control: the reader starts after the recovery."""
    cluster, reader = lose_file_in_forced_recovery(
        MountReader if variant == "mount" else DaemonReader)
    write_files(cluster, "table-2")
    results = reader.read_files(["table-0", "table-1", "table-2"])
    log_step(reader.process.read_log())
    check_outcome(not list_wrong_results(results, ["table-0", "table-2"]),
                  f"expected the files table-0 and table-2, or EIO; got {results}")


def test_promoted_diverged_reader_loses_later_file():
    """K683: as test_reader_follows_diverged_journal. The reader is then promoted, deletes the files
    that it lists other than `table-0` and `table-2`, and creates `table-3`. A new mount reads the
    files. Control: the reader starts after the recovery."""
    cluster, reader = lose_file_in_forced_recovery(MountReader)
    write_files(cluster, "table-2")
    if cluster.run("promote", reader.path, check=False).returncode != 0:
        return
    for name in set(os.listdir(reader.path)) - {"table-0", "table-2"}:
        (reader.path / name).unlink()
    write_and_sync(reader.path / "table-3", make_contents("table-3"))
    stop_process(reader.process)
    fsck = cluster.run("fsck", "db", check=False)
    mount = cluster.spawn_process(CLEAT, "mount", "db", cluster.root / "writer")
    poll_until(lambda: mount.poll() is not None or " ready\n" in mount.read_log())
    names = ["table-0", "table-2", "table-3"]
    results = read_mounted_files(cluster.root / "writer", names)
    check_outcome(all(results[name] == name for name in names),
                  f"""expected the files {names}, each synced after the recovery or kept by it; got
                  {results}; fsck exits with {fsck.returncode}: {get_output(fsck)}; the mount logs:
                  {mount.get_last_log_line()}""")


@pytest.mark.parametrize("variant", ["restore", "recreation", "clone"])
def test_reader_survives_metadata_change(variant):
    """K683: a read-only mount and a file daemon stay running through a restore of an outdated
    backup, or while their volume is deleted and another takes its name. With `clone`, that has the
    same file system ID. Control: no restore or deletion."""
    cluster = start_cluster("--controllers", "1", "--lease-duration", "3s")
    create_file_system(cluster)
    write_files(cluster, "table-0")
    backup_path = back_up_metadata(cluster)
    if variant == "clone":
        cluster.run("snapshot", "create", "db", "first")
        cluster.run("volume", "clone", "db@first", "spare")
        cluster.run("snapshot", "create", "spare", "first")
    readers = [MountReader(cluster, "mount"), DaemonReader(cluster, "daemon")]
    write_files(cluster, "table-1")
    assert all(reader.read_files(["table-1"]) == {"table-1": "table-1"} for reader in readers)
    if IS_CONTROL:
        pass
    elif variant == "restore":
        replace_etcd(cluster)
        restore_metadata(cluster, backup_path)
    else:
        cluster.run("volume", "delete", "db", "--force")
        if variant == "clone":
            cluster.run("volume", "clone", "spare@first", "db")
        else:
            create_file_system(cluster)
            write_files(cluster, "table-0")
    cluster.wait_until_healthy()
    write_files(cluster, "table-2")
    names = ["table-0", "table-1", "table-2"]
    results = [reader.read_files(names) for reader in readers]
    is_deleted = variant != "restore" and not IS_CONTROL
    expected = {name: os.strerror(5) if is_deleted else name for name in names}
    check_outcome(results == [expected] * 2, f"expected {expected} from both; got {results}")


def test_promotion_after_restore_fences_other_volume():
    """K670: a restore renames a reader's volume to recovered-ID, and a new volume with a writer
    takes the name `db`. The reader is then promoted. Control: no promotion."""
    cluster = start_cluster("--controllers", "1", "--lease-duration", "3s")
    backup_path = back_up_metadata(cluster)
    create_file_system(cluster)
    write_files(cluster, "table-0")
    reader = MountReader(cluster, "reader")
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path)
    assert poll_until(lambda: "recovered-" in cluster.run("volume", "list", check=False).stdout)
    cluster.wait_until_healthy()
    assert reader.read_files(["table-0"]) == {"table-0": "table-0"}
    create_file_system(cluster)
    path, _ = start_mount(cluster, "writer")
    write_and_sync(path / "other", make_contents("other"))
    output = "" if IS_CONTROL else get_output(cluster.run("promote", reader.path, check=False))
    time.sleep(1)
    results = read_mounted_files(path, ["other"])
    check_outcome(results == {"other": "other"},
                  f"""expected the writer of the new volume to keep working; got {results} after
                  `cleat promote` of the other volume's reader printed '{output}'""")
