#!/usr/bin/python3
"""Measures a failover beside a lagging replica of one chunk, or the time that it needs to catch up.

See bench/README.md.
"""

import argparse
import json
import signal
import tempfile
import time
from pathlib import Path

from suite.cleat_cluster import (CleatCluster, add_cluster_arguments, run_temporary_cluster,
                                 wait_for_phase)
from suite.cleat_faults import set_latency
from suite.processes import finish_command, run_command, start_command, wait_until

TIMEOUT_S = 300
STATUS_INTERVAL_S = 1
WORKLOAD = """
stream = [{ name = "write", size = "16KiB", depth = 256 },
          { name = "read", size = "16KiB", share = 0.02, operation = "read" }]
"""


def wait_until_in_sync(cluster: CleatCluster) -> None:
    """Prints what `cleat status` says about the copy meanwhile."""
    start_time = next_print_time = time.monotonic()

    def is_healthy() -> bool:
        nonlocal next_print_time
        status = cluster.query_json("status")
        if time.monotonic() >= next_print_time:
            next_print_time += STATUS_INTERVAL_S
            for message in status["operations"] + status["warnings"]:
                print(f"{time.monotonic() - start_time:5.1f} s: {message}", flush=True)
        return bool(status["healthy"])

    wait_until(is_healthy, "the replica is in sync", TIMEOUT_S)
    print(f"In sync after {time.monotonic() - start_time:.1f} s")


def measure_catch_up(cluster: CleatCluster, arguments: argparse.Namespace, workload: Path) -> None:
    [name] = cluster.create_volumes(1, 1)
    cluster.wait_until_healthy()
    chunk = cluster.query_json("volume", "info", name)["chunks"][0]
    lagging, backup = sorted(set(chunk["replicas"]) - {chunk["primary"]})
    victim = {"primary": chunk["primary"], "backup": backup}.get(arguments.kill)
    duration_s = arguments.lag_s + (arguments.after_s if victim else TIMEOUT_S)
    if arguments.miss_prefill:
        cluster.stop_node(lagging, signal.SIGKILL)
    with start_command([*cluster.client_command, "bench", name, "--workload", workload, "--json",
                        "--rate", arguments.rate, "--working-set", f"{arguments.data_mib}MiB",
                        "--warmup", "2s", "--duration", f"{duration_s}s"]) as process:
        wait_for_phase(process, "measure")
        if not arguments.miss_prefill:
            cluster.stop_node(lagging, signal.SIGKILL)
        if arguments.slow_disk:
            set_latency(cluster, lagging, "disk_latency", arguments.slow_disk)
        lag_end_time = time.monotonic() + arguments.lag_s
        if not arguments.slow_disk:
            time.sleep(arguments.lag_s)
        cluster.start_node(lagging)
        if not victim:
            wait_until_in_sync(cluster)
            return
        time.sleep(max(0, lag_end_time - time.monotonic()))
        cluster.stop_node(victim, signal.SIGKILL)
        totals = json.loads(finish_command(process, TIMEOUT_S))["totals"]
    for kind in ("writes", "reads"):
        print(f"Longest wait of {kind}: {totals[kind]['service_time_us']['max'] / 1e6:.2f} s")
    if arguments.verify:
        cluster.start_node(victim)
        cluster.wait_until_healthy()
        run_command(*cluster.client_command, "volume", "verify", name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    add = parser.add_argument
    add("--data-mib", type=int, default=2048, help="takes three times this space")
    add("--log-mib", type=int, default=1024)
    add("--rate", type=int, default=12000, help="16 KiB writes/s, with at most 256 open")
    add("--lag-s", type=int, default=7, help="for which the replica is absent, or slow")
    add("--miss-prefill", action="store_true", help="the replica lacks all of the data")
    add("--slow-disk", metavar="LATENCY", help="the replica returns at once, on such a disk")
    add("--kill", choices=["primary", "backup", "none"], default="primary",
        help="with none, measure the time to catch up while the writes continue")
    add("--after-s", type=int, default=8, help="of load after the kill")
    add("--verify", action="store_true", help="compare the replicas afterwards")
    add("--network-latency", default="0us", help="added to each message")
    add("--disk-latency", default="0us", help="added to each disk operation")
    arguments = parser.parse_args()
    options = ["--log-size", f"{arguments.log_mib}MiB",
               "--network-latency", arguments.network_latency,
               "--disk-latency", arguments.disk_latency]
    with (tempfile.NamedTemporaryFile("w", suffix=".toml") as workload,
          run_temporary_cluster(arguments, options) as cluster):
        print(WORKLOAD, file=workload, flush=True)
        measure_catch_up(cluster, arguments, Path(workload.name))


if __name__ == "__main__":
    main()
