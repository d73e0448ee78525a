"""Restores during which the nodes with the newest data are absent."""

import re
import shutil
import time

import pytest

from harness.command import CLEAT, run_cleat, run_program
from testbed.client import OpenError, Volume, describe_page, make_page, write_and_close, write_pages
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.conditions import wait_for_replica_deletion
from testbed.disks import roll_back_disk, save_disk
from testbed.metadata import (FORCED_RECOVERY_COMMAND, abandon_lost_member, back_up_metadata,
                              replace_etcd, restore_metadata)
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import get_output
from testbed.store_files import list_stored_chunks
from testbed.timing import poll_until
from testbed.units import CHUNK_SIZE, PAGE_SIZE


def read_first_page(timeout_s):
    try:
        return Volume(timeout_s=timeout_s, open_timeout_s=timeout_s).read_range(0, PAGE_SIZE)
    except OpenError as error:
        return str(error), bytes(PAGE_SIZE)


def wait_for_advice_to_start(cluster, names):
    assert poll_until(
        lambda: any(f"start node {name}" in cluster.get_status_text() for name in names)
    ), f"the chunk does not wait for {names}: {cluster.get_status_text()}"


def test_repeated_resize_deletes_chunk_after_restore():
    """K53: the three nodes of a chunk that is newer than the backup start after the operator has
    repeated the resize. Control: they start before."""
    cluster = start_cluster("--balance-interval", "1h")
    cluster.create_volume("other", "20GiB")
    cluster.create_volume("db", "10GiB")
    backup_path = back_up_metadata(cluster)
    new_names = [cluster.add_chunkserver() for _ in range(3)]
    cluster.run("volume", "resize", "db", "--size", "20GiB")
    assert sorted(cluster.list_chunks()[1]["replicas"]) == sorted(
        new_names
    ), "chunk 1 is not on the new chunkservers"
    volume_id = cluster.get_volume_id()
    writer = Volume(is_writer=True)
    write_pages(writer, {0: "chunk-0", CHUNK_SIZE: "chunk-1"})
    writer.close_volume()
    time.sleep(2)

    cluster.stop_nodes(new_names)
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path, node_names=CHUNKSERVERS)
    wait_for_advice_to_start(cluster, new_names)
    if IS_CONTROL:
        cluster.try_start_nodes(new_names)
        time.sleep(2)
        cluster.wait_until_healthy()
    resize = cluster.run("volume", "resize", "db", "--size", "20GiB", check=False)
    log_step("resize:", get_output(resize))
    cluster.try_start_nodes(new_names)
    time.sleep(5)
    cluster.wait_until_healthy()
    warnings = cluster.get_status_field("warnings")
    status, data = Volume().read_range(CHUNK_SIZE, PAGE_SIZE)
    cluster.stop_nodes(new_names)
    kept_count = sum((volume_id, 1) in list_stored_chunks(cluster, name) for name in new_names)
    outcome = (
        f"the read gave {status} and {describe_page(data)}, {kept_count} of 3 replicas remain, the"
        f" status is healthy with warnings {warnings}"
    )
    check_outcome(
        data == make_page("chunk-1") or (kept_count == 3 and warnings),
        f"expected the acknowledged block 'chunk-1', or its replicas kept and a warning; {outcome}",
    )


def count_late_warnings(cluster):
    return sum(
        "too late" in warning for warning in cluster.query_json("status").get("warnings", [])
    )


def export_first_block(cluster, name):
    output_directory = cluster.root / f"export-{name}"
    cluster.run("inspect", cluster.get_data_directory(name), "--export", output_directory)
    for path in output_directory.glob("volume-*"):
        with open(path, "rb") as image:
            return image.read(PAGE_SIZE)
    return None


def test_late_replica_deleted_after_members_replaced():
    """K53: nodes that were removed as lost after a restore return with the only copies of a write.
    The disks of two old members are then replaced, one at a time. Control: those only restart."""
    cluster = start_cluster(
        "--lease-duration", "5s", "--controllers", "1", "--balance-interval", "1h"
    )
    cluster.create_volume()
    write_and_close({0: "old"})
    cluster.wait_until_healthy()
    backup_path = back_up_metadata(cluster)
    survivor, *lost_names = old_names = cluster.list_chunks()[0]["replicas"]
    cluster.kill_nodes(lost_names)
    new_names = [cluster.add_chunkserver(cluster.get_node(name).rack) for name in old_names]
    for name in lost_names:
        cluster.run("node", "remove", name, "--no-wait")
    cluster.run("volume", "force-recover", "db", "--accept-data-loss")
    cluster.wait_until_healthy()
    cluster.run("node", "drain", survivor)
    write_and_close({0: "new"})
    cluster.wait_until_healthy()
    wait_for_replica_deletion(cluster, [survivor])

    cluster.kill_nodes(new_names)
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path, node_names=CHUNKSERVERS)
    cluster.try_start_nodes(lost_names)
    wait_for_advice_to_start(cluster, new_names)
    for name in new_names:
        cluster.run("node", "remove", name)
    # The restore knows of the forced recovery, so the earlier history needs another one.
    assert poll_until(lambda: "of which no reported replica knows" in cluster.get_status_text()), (
        cluster.get_status_text())
    cluster.run("volume", "force-recover", "db", "--accept-data-loss")
    cluster.wait_until_healthy()
    cluster.try_start_nodes(new_names)
    assert poll_until(
        lambda: count_late_warnings(cluster) == 3
    ), f"no warning for each late node: {cluster.get_status_text()}"

    for name in lost_names:
        cluster.stop_node(name)
        if not IS_CONTROL:
            cluster.replace_disk(name)
        cluster.try_start_node(name)
        cluster.wait_until_healthy()
    time.sleep(5)
    warning_count = count_late_warnings(cluster)
    cluster.kill_nodes(old_names + new_names)
    copy_count = sum(
        export_first_block(cluster, name) == make_page("new") for name in old_names + new_names
    )
    outcome = (
        f"expected the acknowledged write on 3 disks and 3 warnings; got {copy_count} of 6 disks"
        f" and {warning_count} warnings"
    )
    check_outcome(copy_count == warning_count == 3, outcome)


def test_late_replica_deleted_after_forced_recovery():
    """K53: the nodes with the only copies of a chunk start after `force-recover` has created it
    empty. Control: no forced recovery."""
    cluster = start_cluster(
        "--lease-duration", "5s", "--controllers", "1", "--balance-interval", "1h"
    )
    cluster.create_volume()
    write_and_close({0: "data"})
    cluster.wait_until_healthy()
    backup_path = back_up_metadata(cluster)
    old_names = cluster.list_chunks()[0]["replicas"]
    new_names = [cluster.add_chunkserver(cluster.get_node(name).rack) for name in old_names]
    for name in old_names:
        cluster.run("node", "drain", name)
    cluster.wait_until_healthy()
    wait_for_replica_deletion(cluster, old_names)

    cluster.kill_nodes(new_names)
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path, node_names=CHUNKSERVERS)
    wait_for_advice_to_start(cluster, new_names)
    if not IS_CONTROL:
        for name in new_names:
            cluster.run("node", "remove", name)
        cluster.run("volume", "force-recover", "db", "--accept-data-loss")
        cluster.wait_until_healthy()
    cluster.try_start_nodes(new_names)
    cluster.wait_until_healthy()
    time.sleep(5)
    warnings = cluster.get_status_field("warnings")
    cluster.kill_nodes(new_names)
    copy_count = sum(len(list_stored_chunks(cluster, name)) for name in new_names)
    outcome = (
        f"expected the 3 late nodes to keep their replicas; {copy_count} did, and the warnings are"
        f" {warnings}"
    )
    check_outcome(copy_count == 3, outcome)


def restart_controllers(cluster, loses_state):
    """They forget the metadata that etcd has lost."""
    cluster.kill_nodes(cluster.list_names("controller"))
    for name in cluster.list_names("controller") if loses_state else []:
        shutil.rmtree(cluster.directory / name / f"{name}-state")
    cluster.try_start_nodes(cluster.list_names("controller"))


def delete_recovery_records(cluster):
    paths = list(cluster.directory.rglob("*.recovery"))
    assert paths
    for path in paths:
        path.unlink()


@pytest.mark.parametrize("variant", ["witness", "restarted", "no-witness", "no-evidence",
                                     "no-record", "other-config", "repeated-command"])
def test_restore_serves_history_before_forced_recovery(variant):
    """K8: after the backup, a forced recovery replaces two members. The survivor is rolled back,
    and only the three old members run for the restore. In the later variants, the controllers
    restart too; from the third on, without their state. Only with `no-witness` does the operator
    list the new members. With `no-record`, the administrator's record of the recovery is lost too.
    With `other-config`, the recovery and the restore use different configuration files. With
    `repeated-command`, only a repetition of the command leaves a record, as if it had been killed.
    Control: the new members run too."""
    cluster = start_cluster("--lease-duration", "5s")
    cluster.create_volume()
    write_and_close({0: "old"})
    backup_path = back_up_metadata(cluster)
    survivor, *lost_names = cluster.list_chunks()[0]["replicas"]
    copy_path = save_disk(cluster, survivor)
    cluster.wait_until_healthy()
    cluster.kill_nodes(lost_names)
    new_names = [cluster.add_chunkserver(cluster.get_node(name).rack) for name in lost_names]
    for name in lost_names:
        cluster.run("node", "remove", name, "--no-wait")
    bundle_config = cluster.directory / "credentials" / "administrator" / "client.toml"
    run_cleat("--config", bundle_config if variant == "other-config" else cluster.config,
              "volume", "force-recover", "db", "--accept-data-loss")
    cluster.wait_until_healthy()
    if variant == "repeated-command":
        delete_recovery_records(cluster)
        assert "no chunk" in cluster.get_error("volume", "force-recover", "db",
                                               "--accept-data-loss")
    write_and_close({0: "new"})
    cluster.kill_nodes([survivor, *new_names])
    roll_back_disk(cluster, survivor, copy_path)
    replace_etcd(cluster)
    if variant != "witness":
        restart_controllers(cluster, loses_state=variant != "restarted")
    if variant in ("no-witness", "no-record"):
        delete_recovery_records(cluster)
    if variant == "no-evidence":  # Leaves only the record beside the configuration.
        (shared_path,) = cluster.directory.glob("credentials/controllers-*.recovery")
        shared_path.unlink()
    restore_metadata(cluster, backup_path,
                     node_names=[*CHUNKSERVERS, *(new_names if variant == "no-witness" else [])])
    cluster.try_start_nodes([survivor, *lost_names, *(new_names if IS_CONTROL else [])])
    # The two other members reveal the rollback, so the survivor counts as lost in either history.
    if poll_until(lambda: FORCED_RECOVERY_COMMAND in cluster.get_status_text(), timeout_s=20):
        abandon_lost_member(cluster)
    status, data = read_first_page(timeout_s=30)  # A restored leader waits 20 s for witnesses.
    outcome = (
        f"the read gave {status[:40]} and {describe_page(data)}, with warnings"
        f" {cluster.get_status_field('warnings')}"
    )
    check_outcome(
        data == make_page("new") or (status != "ok" and not IS_CONTROL),
        f"expected 'new' or no answer; {outcome}",
    )


@pytest.mark.parametrize("variant", ["copy", "in-place", "same-boot", "restarted",
                                     "restarted-immediately", "no-witness"])
def test_restore_with_rollback_and_removal_loses_write(variant):
    """K9: of the two members that have a write, one is rolled back, and one is removed after the
    restore. The last four variants roll back in place, to no earlier boot. In the last three, the
    controllers restart too: 5 s after the write, immediately, or without their state. Control: no
    rollback, so the forced recovery that the status asks for loses nothing."""
    cluster = start_cluster("--lease-duration", "5s")
    cluster.create_volume()
    write_and_close({0: "old"})
    backup_path = back_up_metadata(cluster)
    rolled_back, removed, lagging = cluster.list_chunks()[0]["replicas"]
    if variant in ("same-boot", "restarted", "restarted-immediately", "no-witness"):
        copy_path = cluster.root / "snapshot"
        run_program("cp", "-a", cluster.get_data_directory(rolled_back), copy_path)
    else:
        copy_path = save_disk(cluster, rolled_back)
    cluster.wait_until_healthy()
    cluster.kill_node(lagging)
    write_and_close({0: "new"})
    if variant in ("same-boot", "restarted"):
        time.sleep(5)  # The standbys learn of a position through etcd.
    cluster.kill_nodes([rolled_back, removed])
    if not IS_CONTROL:
        roll_back_disk(cluster, rolled_back, copy_path, variant != "copy")
    replace_etcd(cluster)
    if variant in ("restarted", "restarted-immediately", "no-witness"):
        restart_controllers(cluster, loses_state=variant == "no-witness")
    restore_metadata(cluster, backup_path)
    cluster.try_start_nodes([rolled_back, lagging])
    cluster.run("node", "remove", removed, "--no-wait")
    if IS_CONTROL:
        abandon_lost_member(cluster)
    status, data = Volume(timeout_s=40).read_range(0, PAGE_SIZE)
    outcome = f"the read gave {status[:40]} and {describe_page(data)}"
    check_outcome(
        data == make_page("new") or (status != "ok" and not IS_CONTROL),
        f"expected 'new' or no answer; {outcome}",
    )


def test_command_from_status_forces_sole_survivor():
    """K9: after a restore, chunk 0 has only a lagging member left, and another chunk has lost one
    member. The operator runs the command that the status gives. Control: no member lags."""
    cluster = start_cluster("--chunkservers", "6", "--balance-interval", "1h")
    cluster.create_volume("db", "80GiB")
    cluster.wait_until_healthy()
    copysets = [set(chunk["replicas"]) for chunk in cluster.list_chunks()]
    index, copyset = next(entry for entry in enumerate(copysets)
                          if 0 < len(entry[1] & copysets[0]) < 3)
    lost_names = {min(copysets[0] & copyset), min(copysets[0] - copyset)}
    write_and_close({0: "old", index * CHUNK_SIZE: "merged"})
    backup_path = back_up_metadata(cluster)
    if not IS_CONTROL:
        cluster.kill_nodes(copysets[0] - lost_names)
    write_and_close({0: "new"})
    names = set(cluster.list_names("chunkserver"))
    cluster.kill_nodes(names)
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path)
    for name in lost_names:
        cluster.run("node", "remove", name, "--no-wait")
    cluster.try_start_nodes(names - lost_names)

    def list_planned_chunks():
        plan = cluster.run("volume", "force-recover", "db", check=False).stdout
        return set(map(int, re.findall(r"(?m)^ *(\d+) ", plan)))

    assert poll_until(lambda: {0, index} <= list_planned_chunks()), cluster.get_status_text()
    command = re.search("`cleat ([^`]*)`, which loses writes only", cluster.get_status_text())[1]
    cluster.run(*command.split())
    assert Volume().read_range(index * CHUNK_SIZE, PAGE_SIZE) == ("ok", make_page("merged"))
    status, data = read_first_page(timeout_s=5)
    check_outcome(data == make_page("new") or status != "ok",
                  f"expected 'new' or no answer; the read gave {describe_page(data)}")


def test_removal_waits_silently_for_forced_recovery():
    """K9: after a restore, `node remove` waits for a chunk that needs a forced recovery. Control:
    the other members have not restarted, so the chunk needs none."""
    cluster = start_cluster("--balance-interval", "1h")
    cluster.create_volume()
    write_and_close({0: "old"})
    removed, *others = CHUNKSERVERS
    cluster.add_chunkserver(cluster.get_node(removed).rack)
    backup_path = back_up_metadata(cluster)
    cluster.kill_nodes([removed] if IS_CONTROL else CHUNKSERVERS)
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path)
    cluster.try_start_nodes([] if IS_CONTROL else others)
    removal = cluster.spawn_process(CLEAT, "node", "remove", removed)
    if not IS_CONTROL:
        check_outcome(poll_until(lambda: "force-recover" in removal.read_log()),
                      f"expected a mention of force-recover; got {removal.read_log()}")
        abandon_lost_member(cluster)
    assert removal.wait(60) == 0, removal.read_log()


def test_restore_serves_history_before_empty_recreation():
    """K143: `force-recover` creates a restored chunk empty on other nodes. The same backup is
    restored again while only the old nodes run. Control: the new ones run too."""
    cluster = start_cluster("--chunkservers", "7", "--lease-duration", "3s")
    cluster.create_volume()
    write_and_close({0: "abandoned"})
    old_names = cluster.list_chunks()[0]["replicas"]
    backup_path = back_up_metadata(cluster)
    time.sleep(2)
    cluster.kill_nodes(old_names)
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path)
    for name in old_names:
        cluster.run("node", "remove", name, "--no-wait")
    assert poll_until(
        lambda: "fewer than two" in cluster.get_status_text()
    ), cluster.get_status_text()
    cluster.run("volume", "force-recover", "db", "--accept-data-loss")
    write_and_close({0: "current"})
    new_names = cluster.list_chunks()[0]["replicas"]
    time.sleep(3)
    if not IS_CONTROL:
        cluster.kill_nodes(new_names)
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path)
    cluster.try_start_nodes(old_names)
    status, data = read_first_page(timeout_s=10)
    outcome = (
        f"expected 'current' or an unavailable chunk; the read gave {status[:7]} and"
        f" {describe_page(data)}"
    )
    check_outcome(status != "ok" or data == make_page("current"), outcome)
