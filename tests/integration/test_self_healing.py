"""Bad disks, rebuilds, drains and metadata backups on a real cluster."""

import concurrent.futures
import contextlib
import errno
import os
import shutil
from pathlib import Path

import nbd
import pytest

from harness.background_load import run_background_load
from harness.command import CLEAT, COMMAND_TIMEOUT_S, get_error, run_program, wait_until
from harness.files import get_errno, open_descriptor, sync_path, write_durably
from harness.mount import CAN_MOUNT, mount_volume
from harness.nbd_server import serve_nbd
from harness.volume_data import MIB, assert_pattern, generate_block, write_pattern


def list_replica_nodes(cluster, volume):
    return {name for chunk in cluster.list_chunks(volume) for name in chunk["replicas"]}


def assert_replicas_have_pattern(cluster, volume, **pattern):
    cluster.wait_until_healthy()
    cluster.run("volume", "verify", volume)
    assert_pattern(cluster.config, volume, **pattern)


def copy_directory(source, target):
    shutil.rmtree(target, ignore_errors=True)
    run_program("cp", "--archive", "--sparse=always", source, target)


def iterate_extents(file):
    """Yield the offset and the contents of each allocated extent of a sparse file."""
    end = 0
    with contextlib.suppress(OSError):  # SEEK_DATA fails after the last extent.
        while True:
            start = os.lseek(file.fileno(), end, os.SEEK_DATA)
            end = os.lseek(file.fileno(), start, os.SEEK_HOLE)
            yield start, os.pread(file.fileno(), end - start, start)


def find_data(node, data):
    """Return the path and the offset of each extent's first copy of `data` on the node's disk."""
    matches = []
    for path in node.data_directory.iterdir():
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            matches += [(path, start + extent.find(data))
                        for start, extent in iterate_extents(file) if data in extent]
    return matches


def corrupt_data(node, data):
    """Flip one bit of each copy of `data`. A node that lagged may have a stale one in its log."""
    matches = find_data(node, data)
    assert matches
    for path, offset in matches:
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), bytes([data[0] ^ 1]), offset)
            os.fsync(file.fileno())


@pytest.fixture
def first_block():
    return generate_block(0, 0)[:512]


def write_checkpointed_pattern(cluster):
    """Write twice the log's size, so that the first block is only in the image."""
    write_pattern(cluster.config, cluster.create_volume("v"), mib_per_chunk=128)
    cluster.run("volume", "verify", "v")


@pytest.mark.sanitizers
def test_each_disk_is_wiped_in_turn(cluster):
    write_pattern(cluster.config, cluster.create_volume("v", "20GiB"), chunk_count=2)
    for node in cluster.list_nodes("chunkserver"):
        cluster.kill_node(node.name)
        shutil.rmtree(node.data_directory)
        cluster.allow_new_disk(node.name)
        cluster.start_node_and_wait_until_healthy(node.name)
    assert_replicas_have_pattern(cluster, "v", chunk_count=2)


def test_empty_directory_waits_for_replace_disk(cluster):
    write_pattern(cluster.config, cluster.create_volume("v"))
    node = cluster.get_node("chunkserver-1")
    assert "running on a working disk" in cluster.get_error("node", "replace-disk", node.name)
    assert "does not exist" in cluster.get_error("node", "replace-disk", "chunkserver-9")
    cluster.stop()
    shutil.rmtree(node.data_directory)
    advice = f"`cleat node replace-disk {node.name}`"
    assert advice in cluster.run("dev", "up", "--dir", cluster.directory).stderr
    assert advice in node.log.read_text()
    cluster.wait_until_refused(node.name)
    process_id = cluster.get_node(node.name).pid
    cluster.allow_new_disk(node.name)
    assert_replicas_have_pattern(cluster, "v")
    assert cluster.get_node(node.name).pid == process_id


def test_disks_count_again_after_a_start_on_empty_directories(cluster, directory):
    write_pattern(cluster.config, cluster.create_volume("v"))
    nodes = cluster.list_nodes("chunkserver")
    for node in nodes:
        cluster.kill_node(node.name)
    for node in nodes:
        node.data_directory.rename(directory / node.name)
        cluster.allow_new_disk(node.name)
        cluster.start_node(node.name)
    wait_until(lambda: cluster.run("status", check=False).stdout.count("on another disk") == 3,
               "the status to name the nodes without their disks")
    # Otherwise the third replica could be rebuilt on its new disk, which supersedes the former one.
    for node in nodes:
        cluster.kill_node(node.name)
    for node in nodes:
        shutil.rmtree(node.data_directory)
        (directory / node.name).rename(node.data_directory)
        cluster.start_node(node.name)
    assert_replicas_have_pattern(cluster, "v")


def test_rolled_back_disk_does_not_vote(cluster, directory):
    write_pattern(cluster.config, cluster.create_volume("v"), seed=1)
    rolled_back, lagging, current = cluster.list_nodes("chunkserver")
    cluster.stop()
    copy_directory(rolled_back.data_directory, directory / "snapshot")
    cluster.start()
    cluster.wait_until_healthy()
    cluster.kill_node(lagging.name)
    write_pattern(cluster.config, "v", seed=2)
    cluster.kill_node(current.name)
    cluster.kill_node(rolled_back.name)
    copy_directory(directory / "snapshot", rolled_back.data_directory)
    wait_until(lambda: cluster.get_report("status")["unavailable_chunk_count"], "the outage")

    # These two agree on seed 1, which would lose the acknowledged writes of seed 2.
    cluster.allow_new_disk(rolled_back.name)
    cluster.start_node(rolled_back.name)
    cluster.start_node(lagging.name)
    assert "chunk 0" in cluster.get_error("volume", "verify", "v", "--timeout", "3s")
    assert cluster.get_report("status")["unavailable_chunk_count"] == 1
    cluster.start_node(current.name)
    assert_replicas_have_pattern(cluster, "v", seed=2)


def test_read_repairs_a_corrupt_block(cluster, first_block):
    write_checkpointed_pattern(cluster)
    node = cluster.get_node(cluster.get_primary("v"))
    corrupt_data(node, first_block)
    assert_pattern(cluster.config, "v")
    wait_until(lambda: find_data(node, first_block), "the repair")
    cluster.run("volume", "verify", "v")


def test_scrub_repairs_a_corrupt_backup(start_cluster, first_block):
    cluster = start_cluster("--scrub-interval", "2s", "--scrub-rate", "256MiB")
    write_checkpointed_pattern(cluster)
    node = cluster.get_node(min(list_replica_nodes(cluster, "v") - {cluster.get_primary("v")}))
    corrupt_data(node, first_block)
    wait_until(lambda: find_data(node, first_block), "the repair")
    cluster.run("volume", "verify", "v")


def test_block_without_a_good_copy_fails_to_read(cluster, first_block):
    write_checkpointed_pattern(cluster)
    for node in cluster.list_nodes("chunkserver"):
        corrupt_data(node, first_block)
    assert "failed verification at chunk 0" in cluster.get_error("volume", "verify", "v")
    with serve_nbd(cluster.config, "v", "--read-only") as server:
        handle = server.connect()
        with pytest.raises(nbd.Error, match="Input/output error"):
            handle.pread(MIB, 0)
        assert handle.pread(MIB, MIB) == generate_block(0, MIB)


def test_verify_continues_after_damage(cluster, first_block):
    write_checkpointed_pattern(cluster)
    later_block = generate_block(0, 16 * MIB)[:512]
    nodes = cluster.list_nodes("chunkserver")
    for node in nodes:
        corrupt_data(node, first_block)
    corrupt_data(nodes[0], later_block)
    error = cluster.get_error("volume", "verify", "v")
    assert "at offset 0; the repair failed" in error
    assert f"at offset {16 * MIB}; it has been repaired" in error
    assert find_data(nodes[0], later_block)


def test_export_keeps_the_intact_blocks_of_a_damaged_replica(cluster, first_block, directory):
    write_checkpointed_pattern(cluster)
    node = cluster.get_node(cluster.get_primary("v"))
    cluster.kill_all_nodes()
    corrupt_data(node, first_block)
    error = get_error("inspect", node.data_directory, "--export", directory, "--range", "0+2MiB")
    assert "zeros instead of the damaged bytes 0+4096" in error
    (path,) = directory.iterdir()
    with path.open("rb") as file:
        assert file.read(2 * MIB) == (bytes(4096) + generate_block(0, 0)[4096:] +
                                      generate_block(0, MIB))


def move_to_small_disk(cluster, node):
    """Restart `node` on a tmpfs in its own mount namespace, and return a path into the tmpfs."""
    cluster.kill_node(node.name)
    script = """cd "$1" && mkdir disk && mount -t tmpfs -o size=1g tmpfs disk && cp -a data disk &&
                mount --bind disk/data data && "$2" dev start --dir .. "$3" """
    run_program("unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh",
                node.config.parent, CLEAT, node.name)
    return Path(f"/proc/{cluster.get_node(node.name).pid}/cwd/disk")


def fill_disk(path):
    """Allocate all free space but 1 MiB to `path`. A server may allocate some meanwhile."""
    def allocate_free_space():
        space = os.statvfs(path.parent)
        try:
            os.posix_fallocate(file.fileno(), 0, space.f_bavail * space.f_frsize - MIB)
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
            file.truncate(0)
            return False
        return True

    with path.open("wb") as file:
        wait_until(allocate_free_space, "the filler's allocation")


def test_full_disks_refuse_writes_until_space_returns(cluster):
    write_pattern(cluster.config, cluster.create_volume("v"))
    fillers = [move_to_small_disk(cluster, node) / "filler"
               for node in cluster.list_nodes("chunkserver")]
    cluster.wait_until_healthy()
    for filler in fillers:
        fill_disk(filler)

    with serve_nbd(cluster.config, "v") as server:
        handle = server.connect()
        offsets = list(range(4 * MIB, 132 * MIB, MIB))  # Twice the log's size.

        def write_remaining_blocks():
            while offsets:
                handle.pwrite(generate_block(0, offsets[0]), offsets[0])
                del offsets[0]

        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            try:
                with pytest.raises(nbd.Error, match="ENOSPC"):
                    executor.submit(write_remaining_blocks).result(COMMAND_TIMEOUT_S)
                wait_until(lambda: "full" in cluster.run("status").stdout, "a full disk in status")
                assert_pattern(cluster.config, "v", mib_per_chunk=offsets[0] // MIB)
            finally:
                for filler in fillers:
                    filler.unlink()
        wait_until(lambda: handle.pread(MIB, offsets[0]) == generate_block(0, offsets[0]),
                   "the client's own retry of the refused write")
        write_remaining_blocks()
    assert_replicas_have_pattern(cluster, "v", mib_per_chunk=132)


@pytest.mark.skipif(not CAN_MOUNT, reason="needs access to /dev/fuse")
def test_mount_frees_full_disks(cluster):
    cluster.run("mkfs", cluster.create_volume("v"))
    disks = [move_to_small_disk(cluster, node) for node in cluster.list_nodes("chunkserver")]
    cluster.wait_until_healthy()
    file_bytes = 40 * MIB
    releases = {
        "removed": Path.unlink,
        "truncated": lambda path: os.truncate(path, 0),
        "punched": lambda path: run_program("fallocate", "-p", "-l", file_bytes, path)}

    def get_free_bytes():
        return min(shutil.disk_usage(disk).free for disk in disks)

    def write_until_failure(descriptor):
        for index in range(64):
            os.pwrite(descriptor, generate_block(0, 0), index * MIB)

    def try_write(path):
        with contextlib.suppress(OSError):
            return path.write_bytes(b"data")

    with concurrent.futures.ThreadPoolExecutor(1) as executor, \
            mount_volume(cluster.config, "v") as mount:
        initial_bytes = get_free_bytes()
        for name in releases:
            write_durably(mount.path / name, os.urandom(file_bytes))
        wait_until(lambda: all(shutil.disk_usage(disk).free <= initial_bytes - 3 * file_bytes
                               for disk in disks), "the checkpoints")
        for disk in disks:
            fill_disk(disk / "filler")
        wait_until(lambda: "full" in cluster.run("status").stdout, "a full disk in status")
        with open_descriptor(mount.path / "new") as descriptor:
            writes = executor.submit(get_errno, write_until_failure, descriptor)
            assert writes.result(COMMAND_TIMEOUT_S) == errno.ENOSPC
            executor.submit(os.fsync, descriptor).result(COMMAND_TIMEOUT_S)
        (mount.path / "new").unlink()
        for count, (name, release) in enumerate(releases.items(), 1):
            release(mount.path / name)
            wait_until(lambda: get_free_bytes() > (count - 0.1) * file_bytes, f"the {name} space")
        wait_until(lambda: try_write(mount.path / "new"), "a write to succeed")
        sync_path(mount.path / "new")
    assert cluster.get_report("fsck", "v")["file_count"] == 3


def test_absent_machine_is_rebuilt_on_its_rack(start_cluster):
    cluster = start_cluster("--chunkservers", 6, "--rebuild-delay", "2s",
                            "--lease-duration", "3s")
    write_pattern(cluster.config, cluster.create_volume("v", "40GiB"), chunk_count=4)
    racks = {node.name: node.rack for node in cluster.list_nodes()}
    with run_background_load(cluster.config, "v"):
        absent = cluster.get_primary("v")
        cluster.kill_node(absent)
        wait_until(lambda: absent not in list_replica_nodes(cluster, "v"), "the rebuild")
    for chunk in cluster.list_chunks("v"):
        assert len({racks[name] for name in chunk["replicas"]}) == 3
    assert_replicas_have_pattern(cluster, "v", chunk_count=4)


@pytest.mark.sanitizers
def test_all_three_replicas_are_replaced_under_load(cluster):
    write_pattern(cluster.config, cluster.create_volume("v", "20GiB"), chunk_count=2)
    drained, removed, dead = cluster.list_nodes("chunkserver")
    assert "rack" in cluster.get_error("node", "drain", drained.name)
    assert "other" in cluster.get_error("node", "remove", "other")
    with run_background_load(cluster.config, "v"):
        added = {cluster.add_chunkserver(node.rack) for node in (drained, removed, dead)}
        assert cluster.get_report("node", "drain", drained.name)["done"]
        cluster.run("node", "remove", removed.name)
        cluster.kill_node(dead.name)
        cluster.run("node", "remove", dead.name)
        cluster.kill_node(drained.name)
    assert list_replica_nodes(cluster, "v") == added
    names = {node["name"] for node in cluster.get_report("node", "list")["nodes"]}
    assert names == added | {drained.name}
    assert_replicas_have_pattern(cluster, "v", chunk_count=2)


def test_deleting_a_volume_frees_its_space(cluster):
    def count_used_bytes():
        directory = cluster.get_node("chunkserver-1").data_directory
        return int(run_program("du", "-sB1", directory, check=False).stdout.split()[0])

    initial_bytes = count_used_bytes()
    write_checkpointed_pattern(cluster)
    assert count_used_bytes() > initial_bytes + 32 * MIB
    cluster.run("volume", "delete", "v")
    wait_until(lambda: count_used_bytes() < initial_bytes + 8 * MIB, "the space to be freed")


def test_stale_backup_is_restored_after_the_loss_of_etcd(cluster, directory):
    backup = directory / "backup"
    write_pattern(cluster.config, cluster.create_volume("v"), seed=1)
    cluster.run("metadata", "backup", backup)
    primary = cluster.get_primary("v")
    cluster.kill_node(primary)
    write_pattern(cluster.config, "v", seed=2)
    cluster.start_node_and_wait_until_healthy(primary)
    before = cluster.get_report("volume", "info", "v")
    unknown_id = cluster.get_report("volume", "create", "later", "--size", "10GiB")["volume_id"]

    for node in cluster.list_nodes("etcd"):
        cluster.kill_node(node.name)
        shutil.rmtree(node.data_directory)
    for node in cluster.list_nodes("etcd"):
        cluster.start_node(node.name)
    assert "--nodes" in cluster.get_error("metadata", "restore", backup)
    cluster.run("metadata", "restore", backup, cluster.get_nodes_flag())

    assert_replicas_have_pattern(cluster, "v", seed=2)
    write_pattern(cluster.config, "v", seed=3)
    after = cluster.get_report("volume", "info", "v")
    assert after["writer_epoch"] > before["writer_epoch"]
    assert after["chunks"][0]["epoch"] > before["chunks"][0]["epoch"]
    assert cluster.get_report("volume", "create", "new", "--size=10GiB")["volume_id"] > unknown_id


def test_invalid_backup_changes_nothing(shared_cluster, volume_name, directory):
    cluster = shared_cluster
    cluster.create_volume(volume_name)
    backup = directory / "backup"
    cluster.run("metadata", "backup", backup)
    assert "--overwrite" in cluster.get_error("metadata", "backup", backup)
    assert "overwrite" in cluster.get_error("metadata", "restore", backup)
    contents = backup.read_bytes()
    for damaged, cause in ((b"", "not a Cleat"), (contents[:-1], "checksum"),
                           (contents[:8] + b"\2" + contents[9:], "format version 2")):
        backup.write_bytes(damaged)
        assert cause in cluster.get_error("metadata", "restore", backup, "--overwrite")
    assert cluster.list_chunks(volume_name)


def test_drain_is_started_without_waiting_and_cancelled(start_cluster):
    def get_state():
        return cluster.get_report("node", "list")["nodes"][0]["state"]

    cluster = start_cluster("--chunkservers", 4)
    cluster.create_volume("v", "40GiB")
    cluster.run("node", "drain", "chunkserver-1", "--no-wait")
    wait_until(lambda: get_state() == "drained", "the drain")
    assert "chunkserver-1" not in list_replica_nodes(cluster, "v")
    cluster.run("node", "drain", "chunkserver-1", "--cancel")
    wait_until(lambda: get_state() == "up", "the return to service")


def test_idle_chunkserver_exits_when_its_files_are_deleted(cluster):
    write_pattern(cluster.config, cluster.create_volume("v"))
    node = cluster.get_node(cluster.get_primary("v"))
    # The running node may create a file, as for a checkpoint, while the others are deleted.
    wait_until(lambda: shutil.rmtree(node.data_directory, ignore_errors=True)
               or not node.data_directory.exists(), "the deletion of the data directory")
    wait_until(lambda: not cluster.get_node(node.name).running, "the chunkserver's exit")
    assert "was deleted from the data directory" in cluster.format_log_tails()
    cluster.allow_new_disk(node.name)
    cluster.start_node_and_wait_until_healthy(node.name)
    assert_replicas_have_pattern(cluster, "v")


def test_chunk_that_lost_two_replicas_is_recovered_only_by_force(cluster):
    write_pattern(cluster.config, cluster.create_volume("v"))
    cluster.run("volume", "verify", "v")
    assert "no chunk" in cluster.get_error("volume", "force-recover", "v", "--accept-data-loss")
    survivor, *wiped = cluster.list_nodes("chunkserver")
    for node in wiped:
        cluster.kill_node(node.name)
        shutil.rmtree(node.data_directory)
    for node in wiped:
        cluster.allow_new_disk(node.name)
        cluster.start_node(node.name)
    wait_until(lambda: "force-recover" in cluster.run("status").stdout, "the loss in status")

    preview = cluster.run("volume", "force-recover", "v", check=False)
    assert preview.returncode != 0 and survivor.name in preview.stdout
    assert "--accept-data-loss" in preview.stderr
    assert cluster.get_report("status")["unavailable_chunk_count"] == 1
    assert cluster.get_report("volume", "force-recover", "v", "--accept-data-loss")["forced"]
    assert_replicas_have_pattern(cluster, "v")


def test_forced_recovery_gives_up_a_damaged_store_only_by_name(start_cluster):
    cluster = start_cluster("--chunkservers", 4)
    write_pattern(cluster.config, cluster.create_volume("v"))
    cluster.run("volume", "verify", "v")
    racks = {node["name"]: node["rack"] for node in cluster.get_report("node", "list")["nodes"]}
    # Only the member whose rack has a second node can be removed.
    _, wiped, damaged = map(cluster.get_node, sorted(
        list_replica_nodes(cluster, "v"), key=lambda name: list(racks.values()).count(racks[name])))
    for node in (damaged, wiped):
        cluster.kill_node(node.name)
    with (damaged.data_directory / "identity").open("r+b") as identity:
        identity.seek(20)
        identity.write(b"damage")
    shutil.rmtree(wiped.data_directory)
    cluster.allow_new_disk(wiped.name)
    cluster.start_node(wiped.name)
    cluster.start_node(damaged.name)
    wait_until(lambda: "damaged store" in cluster.run("status").stdout, "the damage in status")
    cluster.run("node", "remove", damaged.name, "--no-wait")

    command = ("volume", "force-recover", "v", "--accept-data-loss")
    wait_until(lambda: f"--discard-replicas-on {damaged.name}" in cluster.get_error(*command),
               "the refusal")
    assert cluster.get_report(*command, "--discard-replicas-on", damaged.name)["forced"]
