"""Bad disks and membership changes, with crashes during the repair.

Except in force_recovery, data is destroyed on only one chunkserver at a time. It is repaired before
the scenario ends."""

import contextlib
import resource
import time
from pathlib import Path
from typing import Any, Iterator

from harness.command import wait_until
from outside import disks
from outside.deployment import CHUNKSERVER
from outside.load import VolumeLoad, get_time_us
from outside.nemesis import Nemesis
from outside.scenario import register_scenario


def crash_during_repair(nemesis: Nemesis, name: str) -> None:
    """Restart the repaired node, another chunkserver, or the controller leader."""
    for _ in range(nemesis.random.randint(1, 2)):
        nemesis.sleep_between(0, 1.5)
        nemesis.restart_node(nemesis.random.choice(
            [name, nemesis.pick_node(CHUNKSERVER, [name]), nemesis.find_leader()]))


def copy_running_disk(nemesis: Nemesis, name: str) -> Path:
    with nemesis.pause_nodes(name):
        snapshot = disks.take_snapshot(nemesis.cluster.get_data_directory(name))
    if nemesis.random.random() < 0.5:
        nemesis.restart_node(name)
    nemesis.cluster.wait_until_healthy()
    nemesis.sleep_between(1, 2)
    return snapshot


def allow_new_disk(nemesis: Nemesis, name: str) -> None:
    nemesis.cluster.run_command("node", "replace-disk", name)


def is_disk_refused(nemesis: Nemesis, name: str) -> bool:
    return f"`cleat node replace-disk {name}` if this" in str(nemesis.cluster.get_status())


def reset_disk(nemesis: Nemesis, name: str, snapshot: Path | None) -> None:
    """The node is stopped."""
    nemesis.count_fault("roll_back_disk" if snapshot else "wipe_disk", name)
    if snapshot:
        disks.restore_snapshot(nemesis.cluster.get_data_directory(name), snapshot)
    else:
        disks.wipe(nemesis.cluster.get_data_directory(name))
    allow_new_disk(nemesis, name)


@register_scenario(weight=2)
def wipe_or_roll_back_disk(nemesis: Nemesis) -> None:
    name = nemesis.random.choice(nemesis.pick_chunk().replicas)
    snapshot = copy_running_disk(nemesis, name) if nemesis.random.random() < 0.5 else None
    with nemesis.stop_nodes(name):
        reset_disk(nemesis, name, snapshot)
    crash_during_repair(nemesis, name)


@register_scenario()
def wipe_running_disk(nemesis: Nemesis) -> None:
    """The chunkserver must exit by itself, although its open files still accept writes."""
    name = nemesis.random.choice(nemesis.pick_chunk().replicas)
    with nemesis.pause_nodes(name):  # So that the deletion is atomic for the chunkserver.
        nemesis.count_fault("wipe_disk", name)
        disks.wipe(nemesis.cluster.get_data_directory(name))
    nemesis.cluster.wait_for_error_exit(name)
    nemesis.cluster.start_node(name)
    wait_until(lambda: is_disk_refused(nemesis, name), f"the refusal of {name}")
    allow_new_disk(nemesis, name)
    crash_during_repair(nemesis, name)


@register_scenario(weight=2)
def lose_one_of_two_copies(nemesis: Nemesis) -> None:
    """Recent writes are on two replicas. One loses them while the other is down, so the reset
    one and the lagging one must not form a quorum."""
    reset_name = nemesis.random.choice(nemesis.pick_chunk().replicas)
    snapshot = copy_running_disk(nemesis, reset_name) if nemesis.random.random() < 0.5 else None
    chunks = [chunk for chunk in nemesis.list_chunks() if reset_name in chunk.replicas]
    others = set(nemesis.random.choice(chunks).replicas) if chunks else set()
    lagging, intact = nemesis.random.sample(
        sorted((others or set(nemesis.cluster.list_names(CHUNKSERVER))) - {reset_name}), 2)
    with contextlib.ExitStack() as lag:
        lag.enter_context(nemesis.pause_nodes(lagging))
        nemesis.hold_fault(1)
        with nemesis.excuse_stalls("one_copy_left"), nemesis.stop_nodes(intact):
            with nemesis.stop_nodes(reset_name):
                reset_disk(nemesis, reset_name, snapshot)
            lag.close()
            nemesis.sleep_between(3, 5)


def verify_until_repaired(nemesis: Nemesis) -> None:
    """A verification repairs what it finds, so a later one must pass."""
    for load in nemesis.loads:
        wait_until(lambda: bool(nemesis.cluster.query("volume", "verify", load.volume)),
                   f"the replicas of {load.volume} to be repaired")


@register_scenario(weight=2)
def corrupt_disk(nemesis: Nemesis) -> None:
    """Of a primary, so that reads meet the damage. After a restart, recovery does too."""
    name = nemesis.pick_chunk().primary
    paths = sorted(nemesis.cluster.get_data_directory(name).iterdir())
    paths = nemesis.random.sample(paths, nemesis.random.randint(1, len(paths)))
    nemesis.count_fault("corrupt_disk", f"{name} {[path.name for path in paths]}")
    with nemesis.pause_nodes(name):
        for path in paths:
            disks.corrupt_file(path, nemesis.random.choice([1, 30]), nemesis.random)
    nemesis.hold_fault()
    nemesis.restart_node(name)
    nemesis.cluster.wait_until_healthy()
    verify_until_repaired(nemesis)


@register_scenario()
def truncate_images(nemesis: Nemesis) -> None:
    """Of a primary, so that reads meet the damage. It must replace them without a verification."""
    name = nemesis.pick_chunk().primary
    nemesis.count_fault("truncate_images", name)
    with nemesis.stop_or_pause_nodes(name):
        paths = sorted(nemesis.cluster.get_data_directory(name).glob("*.image"))
        for path in paths:
            disks.truncate_file(path, nemesis.random)
    crash_during_repair(nemesis, name)
    wait_until(lambda: not any(map(disks.is_truncated_image, paths)),
               f"the truncated images of {name} to be replaced")


@register_scenario()
def truncate_log_or_identity(nemesis: Nemesis) -> None:
    """A running chunkserver must exit by itself, although its log still accepts writes."""
    name = nemesis.pick_chunk().primary
    path = nemesis.cluster.get_data_directory(name) / nemesis.random.choice(
        ["shard-0.log", "shard-0.log", "identity"])
    nemesis.count_fault("truncate_file", f"{name} {path.name}")
    if nemesis.random.random() < 0.3:
        with nemesis.stop_nodes(name):
            disks.truncate_file(path, nemesis.random)
    else:
        disks.truncate_file(path, nemesis.random)
        nemesis.cluster.wait_for_error_exit(name)
        nemesis.cluster.start_node(name)
    crash_during_repair(nemesis, name)
    nemesis.cluster.deployment.wait_for_all_chunkservers()


@contextlib.contextmanager
def fill_disk(nemesis: Nemesis, name: str) -> Iterator[None]:
    nemesis.count_fault("full_disk", name)
    with disks.fill_file_system(nemesis.cluster.get_data_directory(name)):
        yield


@register_scenario(needs_namespaces=True)
def fill_one_disk(nemesis: Nemesis) -> None:
    name = nemesis.pick_chunk().primary
    with fill_disk(nemesis, name):
        nemesis.hold_fault(5)
        crash_during_repair(nemesis, name)
        nemesis.hold_fault()


def run_without_space(nemesis: Nemesis, extra_duration_s: float) -> None:
    with nemesis.excuse_stalls("no_space"):
        with contextlib.ExitStack() as stack:
            for name in nemesis.cluster.list_names(CHUNKSERVER):
                stack.enter_context(fill_disk(nemesis, name))
            time.sleep(extra_duration_s)
            nemesis.sleep_between(2, 6)
            nemesis.restart_node(nemesis.pick_node(CHUNKSERVER))
            nemesis.sleep_between(1, 2)
        nemesis.sleep_between(1, 1)  # For refusals that are on their way.


@register_scenario(needs_namespaces=True)
def fill_all_disks(nemesis: Nemesis) -> None:
    run_without_space(nemesis, extra_duration_s=0)


@register_scenario(needs_namespaces=True)
def fill_all_disks_until_writes_fail(nemesis: Nemesis) -> None:
    """After 5 s a write reports the lack of space, and is cancelled if it holds up a discard."""
    run_without_space(nemesis, extra_duration_s=8)


@register_scenario()
def slow_down_disk(nemesis: Nemesis) -> None:
    """The latency is a setting, so it takes a restart."""
    deployment = nemesis.cluster.deployment
    node = nemesis.cluster.nodes[nemesis.pick_chunk().primary]
    nemesis.count_fault("slow_disk", node.name)
    deployment.write_config(node, 'injection.disk_latency = "50ms"')
    nemesis.restart_node(node.name)
    nemesis.hold_fault(6)
    nemesis.restart_node(nemesis.pick_node(CHUNKSERVER, [node.name]))
    nemesis.hold_fault()
    deployment.write_config(node)
    nemesis.restart_node(node.name)


@register_scenario()
def fail_disk_writes(nemesis: Nemesis) -> None:
    """Until the next restart, every write past the first MiB of a file fails."""
    name = nemesis.pick_chunk().primary
    nemesis.count_fault("failed_disk", name)
    process_id = nemesis.cluster.get_process_id(name)
    resource.prlimit(process_id, resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
    nemesis.hold_fault(4)
    nemesis.restart_node(name)
    crash_during_repair(nemesis, name)


def wait_until_empty(nemesis: Nemesis, name: str) -> None:
    wait_until(lambda: all(name not in chunk.replicas for chunk in nemesis.list_chunks()),
               f"the replicas of {name} to move")


def drain_node(nemesis: Nemesis, name: str) -> None:
    nemesis.count_fault("drain", name)
    nemesis.cluster.run_command("node", "drain", name, "--no-wait")
    if nemesis.random.random() < 0.7:
        crash_during_repair(nemesis, name)
    wait_until_empty(nemesis, name)
    nemesis.cluster.run_command("node", "drain", name, "--cancel")
    nemesis.cluster.wait_until_healthy()


@register_scenario(min_chunkserver_count=4)
def replace_all_replicas(nemesis: Nemesis) -> None:
    """Drains the three replicas of a chunk in turn."""
    for name in nemesis.pick_chunk().replicas:
        drain_node(nemesis, name)


def wipe_removed_node(nemesis: Nemesis, name: str) -> None:
    wait_until_empty(nemesis, name)
    wait_until(lambda: name not in [node["name"] for node in nemesis.cluster.query(
        "node", "list").get("nodes", [{"name": name}])], f"{name} to be removed")
    reset_disk(nemesis, name, None)


@register_scenario(min_chunkserver_count=4)
def rebuild_dead_chunkserver(nemesis: Nemesis) -> None:
    """It later joins again, with an empty disk."""
    name = nemesis.random.choice(nemesis.pick_chunk().replicas)
    with nemesis.stop_nodes(name):
        nemesis.count_fault("remove", name)
        nemesis.cluster.run_command("node", "remove", name, "--no-wait")
        nemesis.sleep_between(0, 1.5)
        nemesis.restart_node(nemesis.pick_node(CHUNKSERVER, [name]))
        wipe_removed_node(nemesis, name)


def force_volume(nemesis: Nemesis, load: VolumeLoad) -> list[Any]:
    """Return the chunks whose recovery was forced."""
    start_us = get_time_us()
    plan = nemesis.cluster.query("volume", "force-recover", load.volume, "--accept-data-loss")
    chunks: list[Any] = plan.get("chunks", [])
    if chunks:
        load.record_forced_recovery(start_us)
    return chunks


def reopen_writers(nemesis: Nemesis) -> None:
    for load in nemesis.loads:
        load.start_writer(load.writer.site)
        load.start_missing_readers()
    for load in nemesis.loads:
        load.wait_for_open_writer()


@register_scenario(min_chunkserver_count=5)
def force_recovery(nemesis: Nemesis) -> None:
    """Two replicas are destroyed. The third is in sync, so no acknowledged write may be lost."""
    first, second = nemesis.random.sample(nemesis.pick_chunk().replicas, 2)
    with nemesis.stop_nodes(first):
        nemesis.hold_fault()
        time.sleep(2)  # Then every write has both other replicas, not only the recent ones.
        with nemesis.excuse_stalls("two_replicas_lost"), nemesis.stop_nodes(second):
            nemesis.count_fault("force_recovery", (first, second))
            for name in (first, second):
                nemesis.cluster.run_command("node", "remove", name, "--no-wait")

            for load in nemesis.loads:
                load.record_outside_fence()

            def force_volumes() -> bool:
                for load in nemesis.loads:
                    force_volume(nemesis, load)
                chunks = nemesis.cluster.list_chunks(*(load.volume for load in nemesis.loads))
                return bool(chunks) and not any({first, second} <= set(chunk.replicas)
                                                for chunk in chunks)

            wait_until(force_volumes, "the forced recovery to be accepted")
            nemesis.restart_node(nemesis.pick_node(CHUNKSERVER, [first, second]))
            for name in (first, second):
                wipe_removed_node(nemesis, name)
            reopen_writers(nemesis)
    nemesis.cluster.deployment.wait_for_all_chunkservers()  # It is healthy before both join.
