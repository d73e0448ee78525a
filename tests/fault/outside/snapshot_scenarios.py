"""Snapshots that are taken, read and deleted during other scenarios."""

import dataclasses
import threading
from concurrent.futures import ThreadPoolExecutor

from outside.load import VolumeLoad, get_time_us
from outside.nemesis import Nemesis
from outside.scenario import SCENARIOS, register_scenario

SNAPSHOT_INTERVAL_S = 0.7
MAX_KEPT_COUNT = 6


@dataclasses.dataclass(frozen=True)
class Snapshot:
    load: VolumeLoad
    name: str
    request_us: int
    completion_us: int


def scan_and_delete(nemesis: Nemesis, snapshot: Snapshot) -> None:
    snapshot.load.scan_snapshot(snapshot.name, snapshot.request_us, snapshot.completion_us)
    nemesis.cluster.run_command("snapshot", "delete", snapshot.load.volume, snapshot.name)


def take_snapshots(nemesis: Nemesis, stop_event: threading.Event) -> list[Snapshot]:
    """Return those that are not yet deleted. They include the oldest ones."""
    snapshots: list[Snapshot] = []
    while not snapshots or not stop_event.wait(SNAPSHOT_INTERVAL_S):
        for load in nemesis.library_loads:
            request_us = get_time_us()
            name = f"at-{request_us}"
            nemesis.cluster.run_command("snapshot", "create", load.volume, name)
            snapshots.append(Snapshot(load, name, request_us, get_time_us()))
            nemesis.count_fault("snapshot", f"{load.volume}@{name}")
            if len(snapshots) > MAX_KEPT_COUNT:
                scan_and_delete(nemesis, snapshots.pop(MAX_KEPT_COUNT // 2))
    return snapshots


def run_with_snapshots(nemesis: Nemesis, *scenario_names: str) -> None:
    """Run one of the scenarios."""
    stop_event = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        snapshots = executor.submit(take_snapshots, nemesis, stop_event)
        try:
            nemesis.sleep_between(0, 2 * SNAPSHOT_INTERVAL_S)
            SCENARIOS[nemesis.random.choice(scenario_names)].run(nemesis)
        finally:
            stop_event.set()
    nemesis.cluster.wait_until_healthy()
    for load in nemesis.library_loads:
        nemesis.cluster.run_command("volume", "verify", load.volume)
    for snapshot in snapshots.result():
        scan_and_delete(nemesis, snapshot)


@register_scenario(weight=3)
def snapshot_during_failover(nemesis: Nemesis) -> None:
    run_with_snapshots(nemesis, "kill_primary", "kill_primary_of_lagging_backup",
                       "replace_running_writer", "fail_controller_leader_and_primary")


@register_scenario(min_chunkserver_count=4)
def snapshot_during_rebuild(nemesis: Nemesis) -> None:
    run_with_snapshots(nemesis, "rebuild_dead_chunkserver")
