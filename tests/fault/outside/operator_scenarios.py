"""Operator mistakes. None of them may lose an acknowledged write."""

import contextlib
import time

from harness.command import wait_until
from outside import disks
from outside.deployment import CHUNKSERVER
from outside.disk_scenarios import (allow_new_disk, force_volume, is_disk_refused, reopen_writers,
                                    reset_disk)
from outside.nemesis import Nemesis
from outside.scenario import register_scenario


def start_on_empty_directories(nemesis: Nemesis, names: list[str]) -> None:
    with nemesis.stop_nodes(*names):
        for name in names:
            nemesis.count_fault("empty_directory", name)
            disks.mount_tmpfs(nemesis.cluster.get_data_directory(name))
    wait_until(lambda: all(is_disk_refused(nemesis, name) for name in names),
               f"the refusal of {names}")


def start_on_real_disks(nemesis: Nemesis, names: list[str], was_replaced: bool = False) -> None:
    with nemesis.stop_nodes(*names):
        for name in names:
            disks.unmount(nemesis.cluster.get_data_directory(name))
            if was_replaced:
                allow_new_disk(nemesis, name)


def run_on_empty_directories(nemesis: Nemesis, node_count: int) -> None:
    """The nodes are corrected one at a time. With one left, the stall limit applies again."""
    last_name, *other_names = nemesis.random.sample(nemesis.pick_chunk().replicas, node_count)
    with nemesis.excuse_stalls("empty_directories") if other_names else contextlib.nullcontext():
        start_on_empty_directories(nemesis, [last_name, *other_names])
        for name in other_names:
            nemesis.sleep_between(1, 3)
            start_on_real_disks(nemesis, [name])
    nemesis.hold_fault()
    start_on_real_disks(nemesis, [last_name])
    nemesis.cluster.deployment.wait_for_all_chunkservers()


@register_scenario(needs_namespaces=True)
def start_one_on_empty_directory(nemesis: Nemesis) -> None:
    run_on_empty_directories(nemesis, node_count=1)


@register_scenario(needs_namespaces=True)
def start_two_on_empty_directories(nemesis: Nemesis) -> None:
    run_on_empty_directories(nemesis, node_count=2)


@register_scenario(needs_namespaces=True)
def start_three_on_empty_directories(nemesis: Nemesis) -> None:
    run_on_empty_directories(nemesis, node_count=3)


def assert_command_is_refused(nemesis: Nemesis, *arguments: str) -> str:
    """Return the error message."""
    result = nemesis.cluster.run_command(*arguments, check=False)
    nemesis.count_fault("refused_command", f"{' '.join(arguments)}: {result.stderr.strip()}")
    assert result.returncode in (1, 2), f"expected a refusal: {result}"
    return result.stderr


def assert_forced_recovery_is_refused(nemesis: Nemesis, *flags: str) -> None:
    for load in nemesis.loads:
        assert_command_is_refused(nemesis, "volume", "force-recover", load.volume, *flags)


@register_scenario(needs_namespaces=True)
def force_recovery_with_real_disks(nemesis: Nemesis) -> None:
    """Recent writes are only on two disks, whose nodes stop, start on empty directories and return.
    No attempt may make the lagging third replica the chunk's contents, or fence a writer."""
    lagging_name, *names = nemesis.random.sample(nemesis.pick_chunk().replicas, 3)
    with contextlib.ExitStack() as lag:
        lag.enter_context(nemesis.stop_or_pause_nodes(lagging_name))
        nemesis.hold_fault()
        with nemesis.excuse_stalls("empty_directories"):
            with nemesis.stop_nodes(*names):
                lag.close()
                assert_forced_recovery_is_refused(nemesis, "--accept-data-loss")
                for name in names:
                    nemesis.count_fault("empty_directory", name)
                    disks.mount_tmpfs(nemesis.cluster.get_data_directory(name))
                    allow_new_disk(nemesis, name)  # By mistake.
            nemesis.cluster.deployment.wait_for_all_chunkservers()
            nemesis.sleep_between(1, 2)
            assert_forced_recovery_is_refused(nemesis)
            for name in names:
                # The first disk restores the quorum, so the second one's replicas may be rebuilt.
                start_on_real_disks(nemesis, [name], was_replaced=name == names[1])
                assert_forced_recovery_is_refused(nemesis, "--accept-data-loss")
                nemesis.sleep_between(1, 2)
                assert_forced_recovery_is_refused(nemesis, "--accept-data-loss")
    nemesis.cluster.deployment.wait_for_all_chunkservers()


@register_scenario()
def force_recovery_beside_lagging_survivor(nemesis: Nemesis) -> None:
    """The only member left lags. A disk with an old boot count is no member, but is attached and
    has every acknowledged write, so the recovery must take it as the source."""
    cluster = nemesis.cluster
    chunk = nemesis.pick_chunk()
    lagging_name, wiped_name, rolled_back_name = nemesis.random.sample(chunk.replicas, 3)
    other_names = sorted(set(cluster.list_names(CHUNKSERVER)) - set(chunk.replicas))
    with contextlib.ExitStack() as outage:
        with nemesis.stop_nodes(lagging_name):
            nemesis.hold_fault()
            outage.enter_context(nemesis.excuse_stalls("two_replicas_lost"))
            with nemesis.stop_nodes(wiped_name):
                reset_disk(nemesis, wiped_name, snapshot=None)
                # A recovery is refused if each of two replicas has records that the other lacks.
                for load in nemesis.loads:
                    load.kill_writer()
                time.sleep(2)
                with nemesis.stop_nodes(*other_names):
                    with nemesis.stop_nodes(rolled_back_name):
                        snapshot = disks.take_snapshot(cluster.get_data_directory(rolled_back_name))
                    time.sleep(3)  # The controller records the new boot count.
                    with nemesis.stop_nodes(rolled_back_name):
                        reset_disk(nemesis, rolled_back_name, snapshot)
        cluster.deployment.wait_for_all_chunkservers()

        def force_volumes() -> bool:
            for load in nemesis.loads:
                if chunks := force_volume(nemesis, load):
                    nemesis.count_fault("force_recovery", f"{load.volume} {chunks}")
            return bool(cluster.get_status().get("healthy"))

        recovery_count = nemesis.fault_counts["force_recovery"]
        wait_until(force_volumes, "the forced recovery to complete")
        assert nemesis.fault_counts["force_recovery"] > recovery_count, (
            f"{chunk} is healthy without a forced recovery")
        reopen_writers(nemesis)


def assert_deletion_is_refused(nemesis: Nemesis) -> None:
    for load in nemesis.loads:
        message = assert_command_is_refused(nemesis, "volume", "delete", load.volume)
        assert "is in use" in message, f"unexpected refusal for {load.volume}: {message}"


@register_scenario()
def delete_volume_in_use(nemesis: Nemesis) -> None:
    with nemesis.stop_or_pause_nodes(nemesis.pick_chunk().primary):
        assert_deletion_is_refused(nemesis)
        nemesis.hold_fault(0)


@register_scenario()
def delete_volume_after_leader_change(nemesis: Nemesis) -> None:
    """The new leader has not yet heard from the volume's handles."""
    with nemesis.stop_nodes(nemesis.find_leader()):
        assert_deletion_is_refused(nemesis)
        nemesis.hold_fault(0)
