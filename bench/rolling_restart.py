#!/usr/bin/python3
"""Measures the longest write stall of a rolling restart under load.

The controller leader and then each chunkserver get SIGTERM. See bench/README.md.
"""

import argparse
import json
import signal
import time

from suite.cleat_cluster import (CHUNK_GIB, CleatCluster, add_cluster_arguments,
                                 run_temporary_cluster, wait_for_phase)
from suite.model import BenchmarkError
from suite.processes import finish_command, run_command, start_command

LOAD_TIMEOUT_S = 120


def restart_node(cluster: CleatCluster, arguments: argparse.Namespace, name: str) -> None:
    cluster.stop_node(name, signal.SIGTERM)
    time.sleep(arguments.downtime_s)
    cluster.start_node(name)
    cluster.wait_until_healthy()


def measure_stall(cluster: CleatCluster, arguments: argparse.Namespace, names: list[str]) -> float:
    """Restarts `names` under load. Returns the longest write latency in ms, from the due time."""
    command = [*cluster.client_command, "bench", "load", "--json", "--overwrite",
               "--workload", "t1", "--rate", arguments.rate, "--working-set", "256MiB",
               "--warmup", "1s", "--duration", f"{arguments.duration_s}s"]
    with start_command(command) as process:
        wait_for_phase(process, "measure")
        start_time = time.monotonic()
        for name in names:
            restart_node(cluster, arguments, name)
        elapsed_s = time.monotonic() - start_time
        report = json.loads(finish_command(process, LOAD_TIMEOUT_S))
    if elapsed_s > arguments.duration_s:
        raise BenchmarkError(f"the restarts took {elapsed_s:.1f} s; raise --duration-s")
    latency_us = report["totals"]["writes"]["latency_us"]
    print(f"{len(names)} restarts in {elapsed_s:.1f} s: write p99 "
          f"{latency_us['p99'] / 1000:.2f} ms, max {latency_us['max'] / 1000:.1f} ms", flush=True)
    return float(latency_us["max"] / 1000)


def measure_rolling_restart(cluster: CleatCluster, arguments: argparse.Namespace) -> None:
    run_command(*cluster.client_command, "volume", "create", "load",
                "--size", f"{arguments.chunks * CHUNK_GIB}GiB")
    cluster.wait_until_healthy()
    if arguments.baseline:
        measure_stall(cluster, arguments, [])
    names = [cluster.query_json("status")["controller_leader"], *cluster.list_chunkservers()]
    stall_ms = measure_stall(cluster, arguments, names)
    run_command(*cluster.client_command, "volume", "verify", "load")
    print(f"Longest write stall: {stall_ms:.1f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other flags go to `dev up`.")
    add_cluster_arguments(parser)
    parser.add_argument("--rate", type=int, default=6000, help="16 KiB writes/s")
    parser.add_argument("--chunks", type=int, default=400)
    parser.add_argument("--baseline", action="store_true", help="first run without restarts")
    parser.add_argument("--downtime-s", type=float, default=0.3)
    parser.add_argument("--duration-s", type=int, default=8, help="of the load")
    arguments, options = parser.parse_known_args()
    with run_temporary_cluster(arguments, options) as cluster:
        measure_rolling_restart(cluster, arguments)


if __name__ == "__main__":
    main()
