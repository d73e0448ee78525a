#!/usr/bin/python3
"""Measures the commit latency of the database mix while volumes take and delete snapshots.

Each of the first 0, 1 or all volumes takes a snapshot every 10 s, and deletes its previous one.
"""

import argparse
import itertools
import tempfile
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from suite.cleat_system import CleatSystem
from suite.model import CLEAT_NAME, DISK, REFERENCE, Load, RunSettings
from suite.targets import FLEET_VOLUMES

BIN_DIRECTORY = Path(__file__).resolve().parent.parent / "build" / "bin"
SNAPSHOT_INTERVAL_S = 10
MERGE_WAIT_S = 1


@contextmanager
def rotate_snapshots(system: CleatSystem, volume_names: Sequence[str]) -> Iterator[None]:
    latest_numbers = dict.fromkeys(volume_names, 0)
    stopping = threading.Event()

    def run_rotations() -> None:
        due_time = time.monotonic() + 1
        for name in itertools.cycle(volume_names):
            if stopping.wait(due_time - time.monotonic()):
                return
            due_time += SNAPSHOT_INTERVAL_S / len(volume_names)
            latest_numbers[name] += 1
            system.run_client("snapshot", "create", name, str(latest_numbers[name]))
            system.run_client("snapshot", "delete", name, str(latest_numbers[name] - 1))

    for name in volume_names:
        system.run_client("snapshot", "create", name, "0")
    with ThreadPoolExecutor() as executor:
        rotations = executor.submit(run_rotations)
        try:
            yield
        finally:
            stopping.set()
        rotations.result()
    for name, number in latest_numbers.items():
        system.run_client("snapshot", "delete", name, str(number))
    time.sleep(MERGE_WAIT_S if volume_names else 0)


def measure_load(load: Load, parent: Path, arguments: argparse.Namespace) -> None:
    settings = RunSettings(arguments.duration_s, warmup_s=0.5, working_set_mib=4096)
    with tempfile.TemporaryDirectory(prefix="cleat-bench-", dir=parent) as directory:
        system = CleatSystem(CLEAT_NAME, BIN_DIRECTORY, BIN_DIRECTORY / "cleat-load",
                             Path(directory) / "cleat", settings)
        with system.start_cluster(load.profile.injection_options):
            system.prepare_volumes(load)
            for _, count in itertools.product(range(arguments.repeats), arguments.volume_counts):
                with rotate_snapshots(system, system.get_volume_names()[:count]):
                    commits = system.run_load(load).classes["commit"]
                print(f"{load.profile.name}, {load.rate}/s, snapshots of {count} volumes: commit "
                      f"p50 {commits.p50_ms:.2f} ms, p99 {commits.p99_ms:.2f} ms", flush=True)
            system.release_volumes()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration-s", type=float, default=30)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--volume-counts", type=int, nargs="+",
                        default=[0, 1, FLEET_VOLUMES.volume_count])
    arguments = parser.parse_args()
    for profile, rate, parent in ((REFERENCE, 6000, "/dev/shm"), (DISK, 2000, "/var/tmp")):
        measure_load(Load(profile, "database", FLEET_VOLUMES, rate=rate), Path(parent), arguments)


if __name__ == "__main__":
    main()
