#!/usr/bin/python3
"""Checks that descriptors, memory and disk use level off while clients and volumes come and go.

Exits with status 1 if a load fails, or if a resource's peak in the last third of the run exceeds
its peak before that by more than the tolerance. See bench/README.md.
"""

import argparse
import json
import os
import random
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from suite.cleat_cluster import CleatCluster, wait_for_phase
from suite.processes import (Command, read_disk_usage_mib, read_max_resident_mib, run_command,
                             start_command)

CLUSTER_OPTIONS = ["--chunkservers", "6", "--log-size", "64MiB"]
PERMANENT_CHUNK_COUNT = 2048
SAMPLE_INTERVAL_S = 10
RELATIVE_TOLERANCE = 0.1
ABSOLUTE_TOLERANCE = 8  # Descriptors or MiB.

Samples = dict[str, list[float]]


def make_load_command(cluster: CleatCluster, volume_name: str, duration_s: int) -> Command:
    return [*cluster.client_command, "bench", volume_name, "--workload", "database", "--overwrite",
            "--rate", 100, "--spin", 0, "--working-set", "256MiB", "--duration", f"{duration_s}s"]


def cycle_clients(cluster: CleatCluster, volume_name: str, deadline: float) -> int:
    """Every second client is killed with requests in flight. Returns the number of clients."""
    client_count = 0
    while time.monotonic() < deadline:
        run_command(*make_load_command(cluster, volume_name, 10))
        with start_command(make_load_command(cluster, volume_name, 60)) as process:
            wait_for_phase(process, "measure")
            time.sleep(3)
        client_count += 2
    return client_count


def cycle_short_clients(cluster: CleatCluster, deadline: float) -> int:
    """Returns the number of writers that each connected, wrote for 50 ms and disconnected."""
    [name] = cluster.create_volumes(1, 1, "short")
    client_count = 0
    while time.monotonic() < deadline:
        run_command(*cluster.client_command, "bench", name, "--workload", "t1", "--overwrite",
                    "--rate", 100, "--spin", 0, "--working-set", "8MiB", "--no-prefill",
                    "--warmup", "0s", "--duration", "50ms")
        client_count += 1
    return client_count


def cycle_volumes(cluster: CleatCluster, deadline: float) -> int:
    """Returns the number of volumes that were created, written, verified and deleted."""
    generator = random.Random(1)
    volume_count = 0
    while time.monotonic() < deadline:
        [name] = cluster.create_volumes(1, generator.randint(1, 512), f"cycle{volume_count}")
        run_command(*make_load_command(cluster, name, 5))
        run_command(*cluster.client_command, "volume", "verify", name)
        run_command(*cluster.client_command, "volume", "delete", name)
        volume_count += 1
    return volume_count


def add_sample(cluster: CleatCluster, samples: Samples) -> None:
    """Records each resource's highest value among the processes of each role."""
    all_nodes = cluster.list_nodes()
    for role in ("etcd", "controller", "chunkserver"):
        nodes = [node for node in all_nodes if node["role"] == role]
        samples[f"{role} descriptors"].append(
            max(len(os.listdir(f"/proc/{node['pid']}/fd")) for node in nodes))
        samples[f"{role} memory MiB"].append(read_max_resident_mib(node["pid"] for node in nodes))
        if role != "controller":
            samples[f"{role} disk MiB"].append(
                max(read_disk_usage_mib(Path(node["data_directory"])) for node in nodes))


def report_samples(samples: Samples) -> bool:
    """Prints each resource's peak in each sixth of the run. Returns whether all levelled off."""
    growing_count = 0
    for name, values in samples.items():
        peaks = [max(values[len(values) * part // 6:len(values) * (part + 1) // 6])
                 for part in range(6)]
        is_growing = max(peaks[4:]) > max(peaks[:4]) * (1 + RELATIVE_TOLERANCE) + ABSOLUTE_TOLERANCE
        growing_count += is_growing
        print(f"{name:26}", *(f"{peak:7.0f}" for peak in peaks), "GROWING" if is_growing else "")
    return growing_count == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path("build/bin/cleat"))
    parser.add_argument("--minutes", type=int, default=60)
    parser.add_argument("--output", type=Path, default=Path("build/soak.json"),
                        help="receives the samples as they are taken")
    arguments = parser.parse_args()
    if arguments.minutes < 2:
        parser.error(f"--minutes is {arguments.minutes}; expected at least 2")

    samples: Samples = defaultdict(list)
    with tempfile.TemporaryDirectory(prefix="cleat-soak-") as directory:
        cluster = CleatCluster(arguments.program, Path(directory))
        with cluster.start_cluster(CLUSTER_OPTIONS), ThreadPoolExecutor() as executor:
            [name] = cluster.create_volumes(1, PERMANENT_CHUNK_COUNT)
            deadline = time.monotonic() + 60 * arguments.minutes
            loads = {"long-lived writers": executor.submit(cycle_clients, cluster, name, deadline),
                     "short-lived writers": executor.submit(cycle_short_clients, cluster, deadline),
                     "volumes": executor.submit(cycle_volumes, cluster, deadline)}
            while time.monotonic() < deadline:
                add_sample(cluster, samples)
                is_loaded = all(load.running() for load in loads.values())
                arguments.output.write_text(
                    json.dumps({"samples": samples, "is_loaded": is_loaded}))
                time.sleep(SAMPLE_INTERVAL_S)
            print(", ".join(f"{load.result()} {kind}" for kind, load in loads.items()))
            cluster.wait_until_healthy()
            run_command(*cluster.client_command, "volume", "verify", name)
    return 0 if report_samples(samples) else 1


if __name__ == "__main__":
    sys.exit(main())
