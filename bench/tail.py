#!/usr/bin/python3
"""Measures the database mix while one of nine chunkservers is disturbed (T11, T12, T19, T23).

Each disturbance gets a new cluster, in a private network namespace, which needs root. Every read is
verified. See bench/README.md.
"""

import argparse
import os
import signal
import sys
import time
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path

from suite.cleat_cluster import CleatCluster, add_cluster_arguments, run_temporary_cluster
from suite.cleat_load import LoadProcess, start_load_process
from suite.disturbances import DISTURBANCES
from suite.model import REFERENCE, Load, RunResult, RunSettings, VolumeSet
from suite.processes import Command, run_command
from suite.recovery import compute_recovery_seconds
from suite.results import format_number

NAMESPACE_VARIABLE = "CLEAT_BENCH_IN_NAMESPACE"
# The measured time before the disturbance, which gives the usual p99.
UNDISTURBED_S = 2


def format_result(result: RunResult) -> str:
    commits = result.classes.get("commit") or result.classes["small_writes"]
    reads = result.classes.get("reads")
    values = {"commit p50": commits.p50_ms, "p99": commits.p99_ms, "p99.9": commits.p999_ms,
              "max": commits.max_ms, "worst volume p99": commits.worst_volume_p99_ms,
              **({"read p99": reads.p99_ms} if reads else {}),
              "longest stall": result.longest_write_stall_ms,
              "generator p99": result.lateness_p99_ms or 0,
              "writes/s": result.classes["writes"].requests_per_second}
    return ", ".join(f"{name} {format_number(value)}" for name, value in values.items())


def count_primaries(cluster: CleatCluster, name: str) -> int:
    nodes = cluster.query_json("node", "list")["nodes"]
    return next(int(node["primary_count"]) for node in nodes if node["name"] == name)


def measure_disturbance(cluster: CleatCluster, client: LoadProcess, load: Load, name: str,
                        node_name: str, arguments: argparse.Namespace) -> None:
    disturbance = DISTURBANCES[name]
    initial_primary_count = count_primaries(cluster, node_name)
    disturbance.prepare(cluster, node_name)
    first_duration_s = UNDISTURBED_S + (disturbance.settle_s or arguments.duration_s)
    client.start_load(
        load, RunSettings(first_duration_s, disturbance.warmup_s, arguments.working_set_mib))
    time.sleep(UNDISTURBED_S)
    with disturbance.start(cluster, node_name):
        result = client.finish_load()
        timeline = result.timeline
        if disturbance.settle_s:
            client.start_load(load, RunSettings(arguments.duration_s, 0, arguments.working_set_mib))
            print(f"{name}, until {disturbance.settle_s} s: {format_result(result)}")
            result = client.finish_load()
            timeline += [(first_duration_s + start_s, p99) for start_s, p99 in result.timeline]
        status = cluster.query_json("status")
        recovery_s = compute_recovery_seconds(timeline, UNDISTURBED_S, UNDISTURBED_S)
        print(f"{name}: {format_result(result)}\n"
              f"  usual p99 after {recovery_s} s; {node_name} had {initial_primary_count} "
              f"primaries and has {count_primaries(cluster, node_name)}; "
              f"{status['handover_count']} handovers, {status['failover_count']} failovers",
              *status["reasons"], *status["warnings"], sep="\n  ", flush=True)
    if arguments.timeline:
        print("  p99 of small writes in each 250 ms:", *(format_number(p99) for _, p99 in timeline))


def run_disturbance(name: str, arguments: argparse.Namespace, options: Sequence[str]) -> None:
    volumes = VolumeSet(arguments.volumes, arguments.chunks, arguments.workload)
    with ExitStack() as stack:
        cluster = stack.enter_context(run_temporary_cluster(arguments, [
            "--chunkservers", str(arguments.chunkservers), "--log-size", arguments.log_size,
            *REFERENCE.injection_options, *options]))
        names = cluster.create_volumes(volumes.volume_count, volumes.chunks_per_volume)
        library_directory = arguments.program.resolve().parent.parent / "lib"
        command: Command = ["env", f"LD_LIBRARY_PATH={library_directory}", arguments.load_program,
                            "--config", cluster.config_path]
        client = stack.enter_context(start_load_process(
            command, names, volumes, arguments.working_set_mib,
            cluster.config_path.with_name("workload.toml")))
        cluster.wait_until_healthy()
        load = Load(REFERENCE, arguments.workload, volumes, rate=arguments.rate)
        measure_disturbance(cluster, client, load, name, cluster.find_primary(names[0]), arguments)
        client.read_back()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other flags go to `dev up`.",
                                     allow_abbrev=False)
    add_cluster_arguments(parser)
    parser.add_argument("--disturbances", nargs="+", choices=DISTURBANCES, default=DISTURBANCES)
    parser.add_argument("--load-program", type=Path, default=Path("build/bin/cleat-load"))
    parser.add_argument("--workload", default="database",
                        help="a preset of `cleat bench`; without commits, its small writes count")
    parser.add_argument("--log-size", default="256MiB", help="of each chunkserver")
    parser.add_argument("--timeline", action="store_true", help="also print each interval's p99")
    for name, default, description in (
            ("--chunkservers", 9, "node count"), ("--rate", 6000, "writes/s"),
            ("--volumes", 20, "volume count"), ("--chunks", 20, "of each volume"),
            ("--working-set-mib", 1024, "prefilled data"), ("--duration-s", 30, "measured time"),
            ("--repeats", 1, "runs of each disturbance")):
        parser.add_argument(name, type=int, default=default, metavar="N", help=description)
    arguments, options = parser.parse_known_args()
    if NAMESPACE_VARIABLE not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv],
                   os.environ | {NAMESPACE_VARIABLE: "1"})
    run_command("ip", "link", "set", "lo", "up")
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the cluster, like Ctrl-C.
    print("Latencies are in ms.")
    for name in list(arguments.disturbances) * arguments.repeats:
        run_disturbance(name, arguments, options)


if __name__ == "__main__":
    main()
