#!/usr/bin/python3
"""Measures the time to full redundancy after one of 12 chunkservers is lost under load.

Reports it against the copy budget, with the foreground latency. See bench/README.md.
"""

import argparse
import json
import signal
import time
from pathlib import Path
from typing import Any

from suite.cleat_cluster import (CleatCluster, add_cluster_arguments, run_temporary_cluster,
                                 wait_for_phase)
from suite.model import BenchmarkError
from suite.processes import (Command, finish_command, read_disk_usage_mib, run_command,
                             start_command)

MACHINE_COUNT = 12
CHUNK_COUNT = 192
REBUILD_DELAY_S = 5
SAMPLE_INTERVAL_S = 0.25
REBUILD_TIMEOUT_S = 600


def make_load_command(cluster: CleatCluster, name: str, rate: int, duration_s: int) -> Command:
    return [*cluster.client_command, "bench", name, "--workload", "t1", "--json", "--rate", rate,
            "--working-set", "512MiB", "--duration", f"{duration_s}s"]


def format_latency(report: Any) -> str:
    latency_us = report["totals"]["writes"]["latency_us"]
    return ", ".join(f"{key} {latency_us[key] / 1000:.2f} ms" for key in ("p50", "p99", "p99.9"))


def record_rebuild(cluster: CleatCluster, directories: list[Path]) -> list[tuple[float, float]]:
    """Returns (seconds since the call, MiB copied) until the cluster is healthy again."""
    start_time = time.monotonic()
    initial_mib = sum(map(read_disk_usage_mib, directories))
    timeline = [(0.0, 0.0)]
    while timeline[-1][0] < REBUILD_TIMEOUT_S:
        time.sleep(SAMPLE_INTERVAL_S)
        is_healthy = cluster.query_json("status")["healthy"]
        copied_mib = sum(map(read_disk_usage_mib, directories)) - initial_mib
        timeline.append((time.monotonic() - start_time, copied_mib))
        if is_healthy:
            return timeline
    raise BenchmarkError(f"the cluster is not healthy after {REBUILD_TIMEOUT_S} s")


def report_rebuild(timeline: list[tuple[float, float]], budget_mib_s: float) -> None:
    total_s, total_mib = timeline[-1]
    print(f"Copied {total_mib:.0f} MiB in {total_s:.1f} s: {total_mib / total_s:.0f} MiB/s, "
          f"{total_mib / total_s / budget_mib_s:.0%} of the budget of {budget_mib_s:.0f} MiB/s")
    marks = [timeline[(len(timeline) - 1) * part // 5] for part in range(6)]
    shares = [(end[1] - begin[1]) / (end[0] - begin[0]) / budget_mib_s
              for begin, end in zip(marks, marks[1:]) if end[0] > begin[0]]
    print("Budget in use in each fifth of that time:", *(f"{share:.0%}" for share in shares))


def measure_rebuild(cluster: CleatCluster, arguments: argparse.Namespace) -> None:
    [data_name] = cluster.create_volumes(1, CHUNK_COUNT, "data")
    [load_name] = cluster.create_volumes(1, MACHINE_COUNT, "load")
    run_command(*cluster.client_command, "bench", data_name, "--workload", "t1", "--rate", 10,
                "--duration", "1s", "--working-set", f"{arguments.data_gib}GiB", timeout_s=1800)
    baseline = run_command(*make_load_command(cluster, load_name, arguments.rate, 10))
    print(f"Foreground before: {format_latency(json.loads(baseline))}")

    nodes = cluster.list_chunkservers()
    lost_name = cluster.query_json("volume", "info", load_name)["chunks"][0]["primary"]
    lost_mib = read_disk_usage_mib(Path(nodes.pop(lost_name)["data_directory"]))
    budget_mib_s = len(nodes) * arguments.copy_mib_s
    # Shorter than any possible rebuild, so every foreground sample falls within it.
    load_s = max(1, int(0.9 * (lost_mib - arguments.log_mib) / budget_mib_s))
    cluster.stop_node(lost_name, signal.SIGKILL)
    loss_time = time.monotonic()
    command = make_load_command(cluster, load_name, arguments.rate, load_s)
    with start_command([*command, "--warmup", f"{REBUILD_DELAY_S - 1}s"]) as process:
        wait_for_phase(process, "warm-up")
        time.sleep(max(0, loss_time + REBUILD_DELAY_S - time.monotonic()))
        directories = [Path(node["data_directory"]) for node in nodes.values()]
        timeline = record_rebuild(cluster, directories)
        print(f"Full redundancy {time.monotonic() - loss_time:.1f} s after the loss, "
              f"with a rebuild delay of {REBUILD_DELAY_S} s")
        report = json.loads(finish_command(process, REBUILD_TIMEOUT_S))
    report_rebuild(timeline, budget_mib_s)
    print(f"Foreground during the rebuild: {format_latency(report)}")
    for name in (data_name, load_name):
        run_command(*cluster.client_command, "volume", "verify", name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--data-gib", type=int, default=24, help="takes three times this space")
    parser.add_argument("--copy-mib-s", type=int, default=32, help="budget of each chunkserver")
    parser.add_argument("--log-mib", type=int, default=256)
    parser.add_argument("--rate", type=int, default=6000, help="foreground 16 KiB writes/s")
    arguments = parser.parse_args()
    options = ["--chunkservers", str(MACHINE_COUNT), "--racks", str(MACHINE_COUNT),
               "--log-size", f"{arguments.log_mib}MiB", "--copy-rate", f"{arguments.copy_mib_s}MiB",
               "--rebuild-delay", f"{REBUILD_DELAY_S}s",
               "--rack-rebuild-delay", f"{REBUILD_DELAY_S}s",
               "--disk-latency", "50us", "--network-latency", "25us"]
    with run_temporary_cluster(arguments, options) as cluster:
        measure_rebuild(cluster, arguments)


if __name__ == "__main__":
    main()
