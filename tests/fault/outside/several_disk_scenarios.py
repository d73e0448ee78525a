"""A chunkserver gets a second disk, one of its two disks has a fault, and the second is removed.

Each disk is a node: NAME and NAME/1. The other scenarios expect one disk on each chunkserver."""

import contextlib
import signal
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterator

from harness.command import wait_until
from harness.loop_devices import fail_file_system, freeze_file_system, mount_ext4
from outside import disks
from outside.deployment import CHUNKSERVER
from outside.disk_scenarios import (allow_new_disk, crash_during_repair, is_disk_refused,
                                    wait_until_empty)
from outside.nemesis import Nemesis
from outside.scenario import register_scenario

register_two_disk_scenario = register_scenario(needs_namespaces=True, min_chunkserver_count=4)


@dataclass(frozen=True)
class Disk:
    node_name: str
    directory: Path


def list_nodes(nemesis: Nemesis) -> dict[str, Any]:
    report: dict[str, Any] = wait_until(lambda: dict(nemesis.cluster.query("node", "list")),
                                        "the list of nodes")
    return {node["name"]: node for node in report["nodes"]}


def check_placement(nemesis: Nemesis) -> None:
    for chunk in nemesis.list_chunks():
        chunkservers = {name.partition("/")[0] for name in chunk.replicas}
        assert len(chunkservers) == len(chunk.replicas), f"{chunk} has one chunkserver twice"


def move_replicas_to(nemesis: Nemesis, first: Disk, second: Disk) -> None:
    """Drain other nodes until `second` has replicas, then try to make it a primary."""
    cluster = nemesis.cluster
    other_names = sorted(set(cluster.list_names(CHUNKSERVER)) - {first.node_name})
    for name in [*nemesis.random.sample(other_names, len(other_names)), first.node_name]:
        nemesis.count_fault("drain", name)
        cluster.run_command("node", "drain", name, "--no-wait")
        wait_until_empty(nemesis, name)
        cluster.run_command("node", "drain", name, "--cancel")
        cluster.wait_until_healthy()
        check_placement(nemesis)
        if chunks := [chunk for chunk in nemesis.list_chunks()
                      if second.node_name in chunk.replicas]:
            break
    assert chunks, f"no drain moved a replica to {second.node_name}"
    if all(chunk.primary != second.node_name for chunk in chunks):
        with nemesis.pause_nodes(nemesis.random.choice(chunks).primary):
            nemesis.hold_fault(0)
        cluster.wait_until_healthy()


@contextlib.contextmanager
def add_second_disk(nemesis: Nemesis) -> Iterator[tuple[Disk, Disk]]:
    """Follows the runbook, to add it and to remove it. The second disk is ext4 on a loop device."""
    cluster = nemesis.cluster
    name = nemesis.pick_chunk().primary
    first = Disk(name, cluster.get_data_directory(name))
    mount_point = first.directory.with_name(f"{name}-second-disk")
    second = Disk(f"{name}/1", mount_point / "data")

    def restart_with(directories: list[Path]) -> None:
        with nemesis.stop_nodes(name, signal_number=signal.SIGTERM):
            cluster.deployment.further_directories[name] = directories
            cluster.deployment.write_config(cluster.nodes[name])

    mount_point.mkdir(exist_ok=True)
    image = mount_point.with_suffix(".image")
    with mount_ext4(image, "40G", mount_point):
        image.unlink()
        second.directory.mkdir()
        nemesis.count_fault("add_disk", second.node_name)
        # The node exists only if an earlier scenario has added and removed it.
        cluster.run_command("node", "replace-disk", second.node_name, check=False)
        restart_with([second.directory])
        wait_until(lambda: second.node_name in list_nodes(nemesis), f"{second.node_name} to join")
        cluster.wait_until_healthy()
        move_replicas_to(nemesis, first, second)
        nemesis.log(f"  primaries {sorted(chunk.primary for chunk in nemesis.list_chunks())}")
        yield first, second
        nemesis.wait_for_progress()
        check_placement(nemesis)
        nemesis.count_fault("remove", second.node_name)
        cluster.run_command("node", "remove", second.node_name)
        restart_with([])
    cluster.deployment.wait_for_all_chunkservers()


@contextlib.contextmanager
def expect_no_restart(nemesis: Nemesis, disk: Disk) -> Iterator[None]:
    boot_count = list_nodes(nemesis)[disk.node_name]["boot_count"]
    yield
    node = list_nodes(nemesis)[disk.node_name]
    assert node["boot_count"] == boot_count, f"expected {boot_count=} of the intact disk: {node}"


@register_two_disk_scenario
def wipe_one_of_two_disks(nemesis: Nemesis) -> None:
    """Under the running chunkserver, which must restart only that disk's node."""
    with add_second_disk(nemesis) as (first, second):
        wiped, intact = nemesis.random.sample([first, second], 2)
        with expect_no_restart(nemesis, intact):
            with nemesis.pause_nodes(first.node_name):
                nemesis.count_fault("wipe_disk", wiped.node_name)
                disks.wipe(wiped.directory)
            wait_until(lambda: is_disk_refused(nemesis, wiped.node_name),
                       f"the refusal of {wiped.node_name}")
            allow_new_disk(nemesis, wiped.node_name)
            nemesis.hold_fault(1)
        crash_during_repair(nemesis, first.node_name)
        nemesis.cluster.wait_until_healthy()


@register_two_disk_scenario
def hang_and_fail_one_of_two_disks(nemesis: Nemesis) -> None:
    """Writes first block, and later fail with EIO. The replicas must be rebuilt elsewhere."""
    with add_second_disk(nemesis) as (first, second), expect_no_restart(nemesis, first):
        nemesis.count_fault("hung_disk", second.node_name)
        with freeze_file_system(second.directory.parent):
            nemesis.hold_fault(4)
        nemesis.cluster.wait_until_healthy()
        nemesis.count_fault("failed_disk", second.node_name)
        fail_file_system(second.directory.parent)
        nemesis.hold_fault()
        nemesis.restart_node(nemesis.pick_node(CHUNKSERVER, [first.node_name]))
        wait_until_empty(nemesis, second.node_name)


@register_two_disk_scenario
def start_without_one_of_two_disks(nemesis: Nemesis) -> None:
    """The second disk's directory returns while the chunkserver runs, sometimes rolled back."""
    with add_second_disk(nemesis) as (first, second):
        with nemesis.stop_nodes(first.node_name):
            snapshot = disks.take_snapshot(second.directory)
        nemesis.cluster.wait_until_healthy()
        nemesis.sleep_between(1, 2)
        with nemesis.stop_nodes(first.node_name):
            nemesis.count_fault("absent_disk", second.node_name)
            hidden_directory = second.directory.rename(second.directory.with_name("hidden"))
        nemesis.hold_fault(3)
        if nemesis.random.random() < 0.5:
            nemesis.count_fault("roll_back_disk", second.node_name)
            hidden_directory = snapshot
            nemesis.cluster.run_command("node", "replace-disk", second.node_name)
        hidden_directory.rename(second.directory)
        nemesis.cluster.wait_until_healthy()
