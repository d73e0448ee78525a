"""`metadata backup` and `metadata restore`."""

import shutil
import time

import pytest

from harness.command import CLEAT
from testbed.client import (
    Volume, describe_page, make_page, try_open_writer, write_and_close, write_pages)
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.conditions import wait_until_ready
from testbed.metadata import back_up_metadata, replace_etcd, restore_metadata
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import get_output
from testbed.store_files import list_stored_chunks
from testbed.timing import poll_until
from testbed.units import CHUNK_SIZE, GIB, PAGE_SIZE


def test_backup_of_empty_etcd_replaces_good_backup():
    """K54: the scheduled `metadata backup --overwrite` runs between the replacement of etcd and the
    restore. Control: it does not run."""
    cluster = start_cluster()
    cluster.create_volume()
    writer = Volume(is_writer=True)
    write_pages(writer, {0: "committed"})
    writer.close_volume()
    backup_path = back_up_metadata(cluster)
    replace_etcd(cluster)
    assert poll_until(
        lambda: "belong to another cluster" in cluster.get_status_text()
    ), "the status does not report the loss"
    outcome = "no further backup ran"
    if not IS_CONTROL:
        backup = cluster.run("metadata", "backup", backup_path, "--overwrite", check=False)
        outcome = (
            "the backup of the empty etcd exited with"
            f" {backup.returncode} ({get_output(backup)[:20]})"
        )
    restore = restore_metadata(cluster, backup_path, check=False)
    outcome += f", the restore exited with {restore.returncode}"
    is_restored = poll_until(
        lambda: cluster.query_json("volume", "list").get("volumes") and cluster.is_healthy(), 30,
        0.5,
    )
    check_outcome(
        is_restored,
        f"expected volume db within 30 s of the restore; {outcome};"
        f" {cluster.get_status_text()[:330]}",
    )
    assert Volume().read_range(0, PAGE_SIZE) == ("ok", make_page("committed"))


def test_drain_after_restore_moves_nothing():
    """K55: the three nodes of a volume that is newer than the backup are removed just after the
    restore. Control: once the status is healthy."""
    cluster = start_cluster("--chunkservers", "6")
    backup_path = back_up_metadata(cluster)
    cluster.create_volume()
    write_and_close({0: "committed"})
    holder_names, volume_id = cluster.list_chunks()[0]["replicas"], cluster.get_volume_id()
    time.sleep(2)
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path)
    assert poll_until(
        lambda: cluster.query_json("volume", "list").get("volumes")
    ), "the volume did not return"
    if IS_CONTROL:
        cluster.wait_until_healthy()
    messages = [get_output(cluster.run("node", "drain", holder_names[0]))]
    for name in holder_names:
        messages.append(get_output(cluster.run("node", "remove", name, "--all-disks")))
        cluster.stop_node(name)
    other_names = [name for name in cluster.list_names("chunkserver") if name not in holder_names]
    cluster.stop_nodes(other_names)
    copy_count = sum((volume_id, 0) in list_stored_chunks(cluster, name) for name in other_names)
    outcome = f"the commands printed {messages}, and the remaining nodes have {copy_count} replicas"
    check_outcome(copy_count == 3, f"expected 3 replicas on the remaining nodes; {outcome}")


def test_restore_erases_damaged_node_at_once():
    """K56: a node with a damaged `identity` starts first after a restore, with a replica that the
    backup lacks. Control: the backup has it."""
    cluster = start_cluster()
    backup_path = back_up_metadata(cluster)
    cluster.create_volume()
    if IS_CONTROL:
        back_up_metadata(cluster)
    write_and_close({0: "committed"})
    time.sleep(2)
    name, expected = "chunkserver-1", [(cluster.get_volume_id(), 0)]
    cluster.kill_nodes(cluster.list_names("chunkserver"))
    identity_path = cluster.directory / name / "data/identity"
    identity_path.write_bytes(
        identity_path.read_bytes().replace(name.encode(), name.upper().encode())
    )
    assert list_stored_chunks(cluster, name) == expected
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path)
    cluster.try_start_node(name)
    time.sleep(5)
    cluster.stop_node(name)
    chunks = list_stored_chunks(cluster, name)
    outcome = f"with both other nodes down, the damaged node's disk has the chunks {chunks}"
    check_outcome(chunks == expected, f"expected {expected} to be kept; {outcome}")


def test_restore_hides_writes_after_small_resize():
    """K10: after the backup, a volume grows within its last chunk, and is written there. Control:
    it grows by a chunk."""
    cluster = start_cluster()
    cluster.create_volume("db", "15GiB")
    backup_path = back_up_metadata(cluster)
    cluster.run("volume", "resize", "db", "--size", "25GiB" if IS_CONTROL else "20GiB")
    writer = Volume(is_writer=True)
    write_pages(writer, {18 * GIB: "committed"})
    writer.close_volume()
    time.sleep(2)
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path)
    cluster.wait_until_healthy()
    reader = Volume()
    status, data = reader.read_range(18 * GIB, PAGE_SIZE)
    outcome = (
        f"the size is {reader.get_size() // GIB} GiB, the warnings are"
        f" {cluster.get_status_field('warnings')}, and the read gave {status}"
    )
    check_outcome(
        data == make_page("committed"), f"expected the acknowledged block at 18 GiB; {outcome}"
    )


def test_restore_revives_deleted_volume():
    """K58: after the backup, a volume is deleted while two of its nodes are down, and created
    again. Control: no node is down."""
    cluster = start_cluster("--chunkservers", "6", "--lease-duration", "5s")
    cluster.create_volume()
    write_and_close({0: "deleted"})
    backup_path = back_up_metadata(cluster)
    down_names = [] if IS_CONTROL else cluster.get_backups()
    cluster.kill_nodes(down_names)
    cluster.run("volume", "delete", "db", "--force")
    cluster.create_volume()
    write_and_close({0: "current"})
    time.sleep(2)
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path)
    cluster.try_start_nodes(down_names)
    is_healthy = poll_until(cluster.is_healthy, 20, 0.5)
    status, data = Volume(timeout_s=2).read_range(0, PAGE_SIZE)
    outcome = (
        f"healthy is {is_healthy}, and the read of volume db gave {status[:7]} and"
        f" {describe_page(data)}"
    )
    check_outcome(
        status != "ok" or data == make_page("current"),
        f"expected 'current' or an unavailable volume; {outcome}",
    )


def test_restore_hangs_after_rack_move():
    """K62: after the backup, a chunkserver is drained and moves to another rack. Control: it stays
    on its rack."""
    cluster = start_cluster("--chunkservers", "4", "--balance-interval", "1s")
    cluster.create_volume("db", "40GiB")
    labels = {index * CHUNK_SIZE: f"chunk-{index}" for index in range(4)}
    writer = Volume(is_writer=True)
    write_pages(writer, labels)
    writer.close_volume()
    backup_path = back_up_metadata(cluster)
    name = "chunkserver-1"
    cluster.run("node", "drain", name)
    cluster.stop_node(name)
    if not IS_CONTROL:
        cluster.set_node_option(name, "rack", "rack-new")
    cluster.try_start_node(name)
    cluster.run("node", "drain", name, "--cancel")
    assert poll_until(
        lambda: any(name in chunk["replicas"] for chunk in cluster.list_chunks())
    ), f"balancing moved no replica to {name}"
    cluster.wait_until_healthy()

    replace_etcd(cluster)
    restore_metadata(cluster, backup_path)
    is_healthy = poll_until(cluster.is_healthy, 45, 0.5)
    check_outcome(
        is_healthy,
        "expected a healthy cluster 45 s after the restore; got"
        f" {cluster.get_status_text()[:200]}; the log of {name}:"
        f" {cluster.get_log_tail(name, 1)}",
    )
    reader = Volume()
    for offset, label in labels.items():
        assert reader.read_range(offset, PAGE_SIZE) == ("ok", make_page(label)), offset


def restart_on_rack(cluster, rack):
    cluster.kill_node(CHUNKSERVERS[0])
    cluster.set_node_option(CHUNKSERVERS[0], "rack", rack)
    cluster.try_start_node(CHUNKSERVERS[0])


def test_restore_leaves_two_replicas_on_one_rack():
    """K62: a volume is created while a chunkserver is on a new rack. After the restore it starts on
    its earlier one. Control: it never moves."""
    cluster = start_cluster("--chunkservers", "4", "--controllers", "1", "--balance-interval", "1s")
    first_rack = cluster.get_node_states()[CHUNKSERVERS[0]]["rack"]
    backup_path = back_up_metadata(cluster)
    restart_on_rack(cluster, first_rack if IS_CONTROL else "rack-new")
    assert poll_until(lambda: cluster.get_node_states()[CHUNKSERVERS[0]]["state"] == "up")
    cluster.create_volume("db", "80GiB")
    write_and_close({index * CHUNK_SIZE: f"chunk-{index}" for index in range(8)})
    time.sleep(8)  # The nodes save the records of new chunks after a delay.
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path)
    restart_on_rack(cluster, first_rack)
    assert poll_until(lambda: cluster.query_json("volume", "list").get("volumes"))
    cluster.wait_until_healthy()
    time.sleep(20)
    volume_name = cluster.query_json("volume", "list")["volumes"][0]["name"]
    racks = {name: node["rack"] for name, node in cluster.get_node_states().items()}
    indexes = [
        index
        for index, chunk in enumerate(cluster.list_chunks(volume_name))
        if len({racks[name] for name in chunk["replicas"]}) < 3
    ]
    status, reader = cluster.query_json("status"), Volume(volume_name, timeout_s=16)
    cluster.kill_nodes([name for name, rack in racks.items() if rack == first_rack])
    read_status = reader.read_range((indexes or [0])[0] * CHUNK_SIZE, PAGE_SIZE)[0]
    outcome = (
        f"expected three racks for each chunk, or a report; {len(indexes)} of 8 chunks have two,"
        f" healthy is {status['healthy']}, the warnings are {status['warnings']}, and a read with"
        f" {first_rack} down gives {read_status[:40]}"
    )
    check_outcome(not indexes or not status["healthy"] or status["warnings"], outcome)


def test_restore_waits_for_damaged_store():
    """K31: one chunkserver's log is missing when it starts after a restore. Control: the log is
    intact."""
    cluster = start_cluster("--lease-duration", "5s")
    cluster.create_volume()
    write_and_close({0: "committed"})
    backup_path = back_up_metadata(cluster)
    name = "chunkserver-1"
    cluster.kill_node(name)
    for path in [] if IS_CONTROL else cluster.get_data_directory(name).glob("*.log"):
        path.unlink()
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path)
    cluster.try_start_node(name)
    status, data = Volume(timeout_s=40).read_range(0, PAGE_SIZE)
    check_outcome(
        data == make_page("committed"),
        f"expected the block within 40 s; the read gave {status[:8]}; status:"
        f" {cluster.get_status_field('reasons')}",
    )


def test_backup_replaces_symbolic_link():
    """K103: `metadata backup --overwrite` gets a symbolic link to an earlier backup. Control: that
    backup's path."""
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume()
    (cluster.root / "archive").mkdir()
    target_path, link_path = (
        back_up_metadata(cluster, "archive/metadata.backup"), cluster.root / "metadata.backup",
    )
    link_path.symlink_to(target_path)
    cluster.create_volume("later-volume")
    result = cluster.run(
        "metadata", "backup", target_path if IS_CONTROL else link_path, "--overwrite", check=False
    )
    is_current = b"later-volume" in target_path.read_bytes()
    outcome = (
        f"expected a current target or a refusal; exit status {result.returncode}, the target has"
        f" the later volume: {is_current}, the link remains: {link_path.is_symlink()}"
    )
    check_outcome(link_path.is_symlink() and (is_current or result.returncode != 0), outcome)


def test_resize_after_restore_fences_writer():
    """K61: a writer continues after a restore, and the volume then grows. Control: no restore."""
    cluster = start_cluster("--controllers", "1", "--lease-duration", "3s")
    cluster.create_volume()
    writer = Volume(is_writer=True)
    write_pages(writer, {0: "before-restore"})
    if not IS_CONTROL:
        restore_metadata(cluster, back_up_metadata(cluster), "--overwrite")
        cluster.wait_until_healthy()
    write_pages(writer, {0: "after-restore"})
    cluster.run("volume", "resize", "db", "--size", "20GiB")
    statuses = [writer.write_range(offset, make_page("after-resize")) for offset in (CHUNK_SIZE, 0)]
    outcome = f"writes to chunks 1 and 0 gave {statuses}"
    check_outcome(statuses == ["ok", "ok"], f"expected both writes to succeed; {outcome}")


@pytest.mark.parametrize("variant", ["two-restores", "single-restore"])
def test_restore_forgets_deletion_of_unlisted_volume(variant):
    """K133: a volume is deleted while two of its nodes are down. A backup from before its creation
    is restored, and with `two-restores` then one that has it. Control: only the latter."""
    is_single_restore = variant == "single-restore"
    cluster = start_cluster("--chunkservers", "6", "--lease-duration", "5s")
    older_backup = back_up_metadata(cluster, "older.backup")
    cluster.create_volume()
    write_and_close({0: "deleted"})
    newest_backup = back_up_metadata(cluster)
    down_names = cluster.get_backups()
    time.sleep(3)
    cluster.kill_nodes(down_names)
    cluster.run("volume", "delete", "db", "--force")
    cluster.create_volume()
    write_and_close({0: "current"})
    time.sleep(2)
    controllers = cluster.list_names("controller")
    members = cluster.list_names("etcd")
    cluster.kill_nodes(controllers + members)
    for name in members:
        shutil.rmtree(cluster.get_data_directory(name))
    cluster.try_start_nodes(members + controllers)
    cluster.get_leader()
    if not IS_CONTROL:
        restore_metadata(cluster, older_backup)
        time.sleep(5)
    if IS_CONTROL or not is_single_restore:
        restore_metadata(cluster, newest_backup, "--overwrite")
    cluster.try_start_nodes(down_names)
    is_healthy = poll_until(cluster.is_healthy, 20, 0.5)
    contents = {}
    for volume in cluster.query_json("volume", "list")["volumes"]:
        status, data = Volume(volume["name"], timeout_s=2).read_range(0, PAGE_SIZE)
        contents[volume["name"]] = describe_page(data) if status == "ok" else status[:7]
    outcome = (
        f"expected no volume to serve 'deleted'; healthy is {is_healthy}, and the reads gave"
        f" {contents}"
    )
    check_outcome("'deleted'" not in contents.values(), outcome)


def test_damaged_store_is_kept_after_restore():
    """K140: a chunk's newest member has a damaged `identity` during a restore, and is replaced
    before its disk can be erased. Control: one of the first members."""
    cluster = start_cluster(
        "--chunkservers", "6", "--lease-duration", "2s", "--rebuild-delay", "4s",
        "--balance-interval", "1h",
    )
    cluster.create_volume()
    write_and_close({0: "data"})
    first_members = cluster.list_chunks()[0]["replicas"]
    cluster.run("node", "drain", first_members[0])
    cluster.run("node", "drain", first_members[0], "--cancel")
    members = cluster.list_chunks()[0]["replicas"]
    name = first_members[1] if IS_CONTROL else (set(members) - set(first_members)).pop()
    cluster.create_volume("obsolete")
    backup_path = back_up_metadata(cluster)
    cluster.run("volume", "delete", "obsolete")
    time.sleep(2)
    cluster.kill_node(name)
    with open(cluster.directory / name / "data/identity", "r+b") as identity:
        identity.seek(20)
        identity.write(b"\xff\xee")
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path)
    cluster.start_child_node(name)
    assert poll_until(
        lambda: name not in cluster.list_chunks()[0]["replicas"]
    ), cluster.get_status_text()
    cluster.run("volume", "delete", "obsolete", "--force")
    is_up = poll_until(lambda: cluster.get_node_states()[name]["state"] == "up", 30, 0.5)
    outcome = (
        f"expected {name} to be erased and up; up is {is_up}, with the warnings"
        f" {cluster.get_status_field('warnings')}"
    )
    check_outcome(is_up, outcome)


def test_failed_resize_disables_restored_volume():
    """K142: a disk is replaced after the backup, and a resize is issued just after etcd is lost.
    Control: no resize."""
    cluster = start_cluster("--lease-duration", "3s")
    cluster.create_volume()
    write_and_close({0: "data"})
    backup_path = back_up_metadata(cluster)
    cluster.kill_nodes(["chunkserver-1"])
    cluster.replace_disk("chunkserver-1")
    cluster.try_start_node("chunkserver-1")
    wait_until_ready(cluster, "chunkserver-1")
    cluster.wait_until_healthy()
    cluster.kill_nodes(cluster.list_names("etcd"))
    if not IS_CONTROL:
        resize = cluster.spawn_process(CLEAT, "volume", "resize", "db", "--size", "20GiB")
        time.sleep(3)
        assert resize.poll() != 0, "the resize succeeded without etcd"
        resize.kill()
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path)
    time.sleep(6)
    writer, error = try_open_writer()
    outcome = (
        f"expected a writer's open to succeed; got {error[:70]};"
        f" {cluster.get_status_field('reasons')[-1:]}"
    )
    check_outcome(writer, outcome)
