#!/usr/bin/python3
"""Measures how fast one replica of one chunk catches up after an absence under load.

By default the primary is killed as the replica returns, which then serves as a partial replica.
See docs/benchmarking.md.
"""

import argparse
import json
import math
import signal
import time

from suite.cleat_cluster import (CleatCluster, add_cluster_arguments, run_temporary_cluster,
                                 wait_for_phase)
from suite.processes import finish_command, run_command, start_command, wait_until

WRITES_PER_MIB = 64
TIMEOUT_S = 120


def estimate_changed_mib(arguments: argparse.Namespace) -> float:
    """The distinct blocks among uniformly random writes."""
    written_mib = arguments.rate * arguments.absence_s / WRITES_PER_MIB
    return float(-arguments.data_mib * math.expm1(-written_mib / arguments.data_mib))


def measure_catch_up(cluster: CleatCluster, arguments: argparse.Namespace) -> None:
    [name] = cluster.create_volumes(1, 1)
    cluster.wait_until_healthy()
    duration_s = TIMEOUT_S if arguments.keep_primary else arguments.absence_s + 1
    with start_command([*cluster.client_command, "bench", name, "--workload", "t1", "--json",
                        "--rate", arguments.rate, "--working-set", f"{arguments.data_mib}MiB",
                        "--warmup", "2s", "--duration", f"{duration_s}s"]) as process:
        wait_for_phase(process, "measure")
        if not cluster.query_json("status")["healthy"]:
            print("A replica still lags after the prefill, so it lacks more than is estimated")
        chunk = cluster.query_json("volume", "info", name)["chunks"][0]
        backup = min(set(chunk["replicas"]) - {chunk["primary"]})
        cluster.stop_node(backup, signal.SIGKILL)
        time.sleep(arguments.absence_s)
        if not arguments.keep_primary:
            cluster.stop_node(chunk["primary"], signal.SIGKILL)
        cluster.start_node(backup)
        start_time = time.monotonic()
        if arguments.keep_primary:
            wait_until(lambda: bool(cluster.query_json("status")["healthy"]),
                       "the backup is in sync", TIMEOUT_S - arguments.absence_s)
            print(f"In sync after {time.monotonic() - start_time:.1f} s")
            return
        stall_s = json.loads(finish_command(process, TIMEOUT_S))["longest_write_stall_ms"] / 1000
    changed_mib = estimate_changed_mib(arguments)
    print(f"Lacked about {changed_mib:.0f} MiB; writes stalled for {stall_s:.2f} s")
    if arguments.verify:
        cluster.start_node(chunk["primary"])
        cluster.wait_until_healthy()
        run_command(*cluster.client_command, "volume", "verify", name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--data-mib", type=int, default=2048, help="takes three times this space")
    parser.add_argument("--log-mib", type=int, default=256)
    parser.add_argument("--rate", type=int, default=12000, help="16 KiB writes/s")
    parser.add_argument("--absence-s", type=int, default=7)
    parser.add_argument("--keep-primary", action="store_true",
                        help="measure the time to catch up while the writes continue")
    parser.add_argument("--verify", action="store_true", help="compare the replicas afterwards")
    parser.add_argument("--network-latency", default="0us", help="added to each message")
    parser.add_argument("--disk-latency", default="0us", help="added to each disk operation")
    arguments = parser.parse_args()
    options = ["--log-size", f"{arguments.log_mib}MiB",
               "--network-latency", arguments.network_latency,
               "--disk-latency", arguments.disk_latency]
    with run_temporary_cluster(arguments, options) as cluster:
        measure_catch_up(cluster, arguments)


if __name__ == "__main__":
    main()
