"""etcd loses its data, and a stale backup of the metadata is restored."""

import contextlib
import shutil
from pathlib import Path

from harness.command import wait_until
from outside import disks
from outside.deployment import CHUNKSERVER, CONTROLLER, ETCD
from outside.disk_scenarios import (allow_new_disk, copy_running_disk, drain_node, is_disk_refused,
                                    reopen_writers)
from outside.load import get_time_us
from outside.nemesis import Nemesis
from outside.scenario import register_scenario


def back_up_metadata(nemesis: Nemesis) -> Path:
    backup = nemesis.cluster.deployment.directory / "metadata.backup"
    nemesis.cluster.run_command("metadata", "backup", backup, "--overwrite")
    return backup


def erase_etcd(nemesis: Nemesis) -> None:
    """Its members are stopped."""
    for name in nemesis.cluster.list_names(ETCD):
        shutil.rmtree(nemesis.cluster.get_data_directory(name))


def restore_metadata(nemesis: Nemesis, backup: Path) -> None:
    nemesis.count_fault("restore_metadata", backup.name)
    for load in nemesis.loads:
        load.record_outside_fence()
    nemesis.sleep_between(0, 5)
    flags = ["--overwrite", "--nodes", ",".join(nemesis.cluster.list_names(CHUNKSERVER))]
    wait_until(lambda: nemesis.cluster.run_command("metadata", "restore", backup, *flags,
                                                   check=False).returncode == 0, "the restore")


def allow_disk_if_refused(nemesis: Nemesis, name: str) -> None:
    """Restored metadata shows only some rollbacks."""
    def is_node_up() -> bool:
        if is_disk_refused(nemesis, name):
            allow_new_disk(nemesis, name)
        nodes = nemesis.cluster.query("node", "list").get("nodes", [])
        return any((node["name"], node["state"]) == (name, "up") for node in nodes)

    wait_until(is_node_up, f"{name} to join")


def abandon_lost_members(nemesis: Nemesis) -> None:
    """Force the recoveries that the status asks for. The checker accepts no loss of a write."""
    def follow_status() -> bool:
        status = nemesis.cluster.get_status()
        for load in nemesis.loads:
            command = f"volume force-recover {load.volume} --accept-data-loss --merge-only"
            if command in str(status):
                nemesis.count_fault("abandon_lost_member", load.volume)
                load.record_outside_fence()
                load.record_forced_recovery(get_time_us())
                nemesis.cluster.run_command(*command.split(), check=False)
        return bool(status) and not status["unavailable_chunk_count"]

    wait_until(follow_status, "the restored chunks to serve")


@register_scenario(min_chunkserver_count=4)
def restore_stale_metadata(nemesis: Nemesis) -> None:
    """Members, epochs and writers have changed since the backup."""
    cluster = nemesis.cluster
    backup = back_up_metadata(nemesis)
    for name in nemesis.pick_chunk().replicas[:nemesis.random.randint(1, 3)]:
        drain_node(nemesis, name)
    nemesis.replace_writer(nemesis.random.choice(nemesis.loads))
    controllers = cluster.list_names(CONTROLLER) if nemesis.random.random() < 0.5 else []
    with nemesis.excuse_stalls("no_metadata"):
        with nemesis.stop_nodes(*cluster.list_names(ETCD), *controllers):
            erase_etcd(nemesis)
        restore_metadata(nemesis, backup)
    reopen_writers(nemesis)


@register_scenario(weight=2, min_chunkserver_count=4)
def restore_after_promotion_and_rollback(nemesis: Nemesis) -> None:
    """One member is replaced, one lags, and the third is rolled back to before the replacement.
    The latest writes may then be only on the new member, which the backup does not name."""
    cluster = nemesis.cluster
    backup = back_up_metadata(nemesis)
    replaced, lagging, forgetful = nemesis.random.sample(nemesis.pick_chunk().replicas, 3)
    snapshot = copy_running_disk(nemesis, forgetful)
    nemesis.count_fault("drain", replaced)
    cluster.run_command("node", "drain", replaced, "--no-wait")
    nemesis.sleep_between(0, 4)
    others = [name for name in cluster.list_names(CHUNKSERVER) if name != lagging]
    with contextlib.ExitStack() as outage:
        with nemesis.stop_nodes(lagging):
            nemesis.sleep_between(0, 1.5)
            outage.enter_context(nemesis.excuse_stalls("no_metadata"))
            with nemesis.stop_nodes(*others):
                with nemesis.stop_nodes(*cluster.list_names(ETCD), *cluster.list_names(CONTROLLER)):
                    erase_etcd(nemesis)
                nemesis.count_fault("roll_back_disk", forgetful)
                disks.restore_snapshot(cluster.get_data_directory(forgetful), snapshot)
                restore_metadata(nemesis, backup)
            nemesis.sleep_between(0, 2)
        allow_disk_if_refused(nemesis, forgetful)
        abandon_lost_members(nemesis)
    reopen_writers(nemesis)
    cluster.deployment.wait_for_all_chunkservers()
