#!/usr/bin/python3
"""Runs the database mix at several rates, and prints where the time goes: the hardware's limit,
when the chunkservers finish each phase, what requests wait for, and what each shard's thread does.

Needs root. Every read is verified. See bench/README.md.
"""

import argparse
import json
import math
import re
import signal
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from threading import Event
from typing import Any

from suite.cleat_cluster import CleatCluster, add_cluster_arguments, run_temporary_cluster
from suite.cleat_load import LoadProcess, start_load_process
from suite.model import DISK, MEMORY, REFERENCE, Load, Profile, RunResult, RunSettings, VolumeSet
from suite.processes import Command, install_packages, read_cpu_seconds, run_command
from suite.results import format_number
from suite.thread_profile import ACTIVITIES, ThreadProfile

PROFILES = {profile.name: profile for profile in (REFERENCE, MEMORY, DISK)}
WORKLOAD = "database"
WARMUP_S = 2
POLL_INTERVAL_S = 0.05
LOGGED_BYTES = 'cleat_disk_written_bytes_total{target="log"}'
WRITTEN_BYTES = "cleat_written_bytes_total"
READ_BYTES = "cleat_read_bytes_total"
SMALL_WRITE_SUM = 'cleat_request_duration_seconds_sum{type="small_write"}'
SMALL_WRITE_COUNT = 'cleat_request_duration_seconds_count{type="small_write"}'
STAGE_SUM = "cleat_write_stage_duration_seconds_sum"
STAGES = ("admission", "log", "follower")

Metrics = dict[str, float]


def read_metrics(node: Any) -> Metrics:
    with urllib.request.urlopen(f"http://{node['metrics_address']}/metrics") as response:
        samples = re.findall(r"^(cleat_\S+) (\S+)$", response.read().decode(), re.MULTILINE)
    return {name: float(value) for name, value in samples}


def format_quantiles(values: Sequence[float]) -> str:
    ordered = sorted(values)
    return ", ".join(f"{name} {format_number(ordered[math.ceil(fraction * len(ordered)) - 1])}"
                     for name, fraction in (("half", 0.5), ("90%", 0.9), ("last", 1)))


def print_limit(profile: Profile, arguments: argparse.Namespace) -> None:
    """A replicated write needs two round trips and one durable write."""
    def measure_operation(name: str) -> Any:
        return json.loads(run_command(
            arguments.program.with_name("cleat-roofline"), "--directory", arguments.directory,
            "--filter", name, "--depth", 1, *profile.injection_options))[name]

    round_trip = measure_operation("round_trip_tls_polling")
    write = measure_operation("durable_write_polling")
    for key in ("p50_us", "p99_us"):
        print(f"limit, {key}: 2 x round trip {round_trip[key]:.0f} + durable write "
              f"{write[key]:.0f} = {2 * round_trip[key] + write[key]:.0f}")


@contextmanager
def time_phase(phase: str, nodes: Sequence[Any], counter: str) -> Iterator[None]:
    """A node has finished when its `counter` last changes."""
    start_s, has_ended = time.monotonic(), Event()

    def watch_node(node: Any) -> tuple[float, float]:
        initial = value = read_metrics(node)[counter]
        finish_s, is_last_poll = 0.0, False
        while not is_last_poll:
            is_last_poll = has_ended.wait(POLL_INTERVAL_S)
            previous, value = value, read_metrics(node)[counter]
            if value != previous:
                finish_s = time.monotonic() - start_s
        return finish_s, (value - initial) / 2**20

    with ThreadPoolExecutor(len(nodes)) as executor:
        results = executor.map(watch_node, nodes)
        try:
            yield
        finally:
            has_ended.set()
        finish_times, sizes_mib = zip(*results)
    print(f"{phase}: finished after s: {format_quantiles(finish_times)}; "
          f"MiB: {format_quantiles(sizes_mib)}; "
          f"MiB of the last to finish: {max(zip(finish_times, sizes_mib))[1]:.0f}", flush=True)


def compute_mean_us(delta: Metrics, sum_name: str) -> float:
    return 1e6 * delta[sum_name] / max(1, delta[sum_name.replace("_sum", "_count")])


def print_requests(result: RunResult) -> None:
    for name in ("commit", "page", "batch", "reads"):
        summary = result.classes[name]
        print(f"  {name}: {summary.requests_per_second:.0f}/s, ms: "
              f"p50 {format_number(summary.p50_ms)}, p99 {format_number(summary.p99_ms)}, "
              f"max {format_number(summary.max_ms)}, "
              f"worst volume's p99 {format_number(summary.worst_volume_p99_ms)}")
    print(f"  generator lateness p99 {format_number(result.lateness_p99_ms or 0)} ms")


def print_waits(deltas: Sequence[Metrics]) -> None:
    """Each node reports only its slowest volumes, over its latest interval."""
    seconds: Counter[str] = Counter()
    for name, value in (item for delta in deltas for item in delta.items()):
        if match := re.match(r'cleat_volume_wait_seconds_total.*side="(\w+)",cause="(\w+)"', name):
            seconds[f"{match[1]}.{match[2]}"] += round(1000 * value)
    print("  waits, ms in total:", ", ".join(f"{name} {value}" for name, value
                                             in seconds.most_common() if value > 0))


def measure_rate(cluster: CleatCluster, client: LoadProcess, load: Load,
                 arguments: argparse.Namespace) -> None:
    nodes = list(cluster.list_chunkservers().values())
    pids = [node["pid"] for node in nodes]
    status = cluster.query_json("status")
    client.start_load(load, RunSettings(arguments.duration_s, WARMUP_S, arguments.working_set_mib))
    start_s, cpu_s = time.monotonic(), read_cpu_seconds(pids)
    before = list(map(read_metrics, nodes))
    profile = ThreadProfile(pids, arguments.duration_s - 1, cluster.config_path.with_name("perf"))
    deltas = [{name: value - earlier.get(name, 0) for name, value in read_metrics(node).items()}
              for node, earlier in zip(nodes, before)]
    elapsed_s = time.monotonic() - start_s
    core_count = (read_cpu_seconds(pids) - cpu_s) / elapsed_s
    result = client.finish_load()
    changes = {name: cluster.query_json("status")[name] - status[name]
               for name in ("failover_count", "handover_count")}
    print(f"{load.rate} writes/s: completed {result.classes['writes'].requests_per_second:.0f}/s, "
          f"{result.classes['writes'].mib_per_second:.0f} MiB/s, {core_count:.1f} server cores, "
          f"{changes['failover_count']} failovers, {changes['handover_count']} handovers")
    print_requests(result)
    print_waits(deltas)
    means_us = [compute_mean_us(delta, SMALL_WRITE_SUM) for delta in deltas]
    print(f"  nodes' mean small write, us: {format_quantiles(means_us)}")
    shares = profile.compute_shares()
    print("  cores of all data threads:", ", ".join(
        f"{name} {sum(share[name] for share in shares.values()):.1f}" for name in ACTIVITIES[:-1]))
    print("  by node: mean us, of", *STAGES, "| small writes/s, primary and log MiB/s | % of the "
          "shard's time:", *ACTIVITIES)
    for mean_us, pid, delta in sorted(zip(means_us, pids, deltas), key=lambda row: row[0]):
        stages_us = [compute_mean_us(delta, f'{STAGE_SUM}{{stage="{name}"}}') for name in STAGES]
        rates = [delta[SMALL_WRITE_COUNT],
                 *(delta[name] / 2**20 for name in (WRITTEN_BYTES, LOGGED_BYTES))]
        shard_shares = shares[profile.shard_thread_ids[pid]]
        print("  ", *(f"{value:6.0f}" for value in (mean_us, *stages_us)), "|",
              *(f"{value / elapsed_s:5.0f}" for value in rates), "|",
              *(f"{100 * shard_shares[name]:3.0f}" for name in ACTIVITIES), flush=True)


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other flags go to `dev up`.",
                                     allow_abbrev=False)
    add_cluster_arguments(parser)
    parser.add_argument("--profile", choices=PROFILES, default=REFERENCE.name,
                        help="`disk` also needs a --directory on a disk")
    parser.add_argument("--rates", nargs="+", type=int, default=[18000], metavar="N",
                        help="writes/s")
    for name, default, description in (
            ("--chunkservers", 9, "node count"), ("--volumes", 60, "volume count"),
            ("--chunks", 20, "of each volume"), ("--working-set-mib", 3072, "prefilled data"),
            ("--duration-s", 30, "measured time of each rate")):
        parser.add_argument(name, type=int, default=default, metavar="N", help=description)
    return parser.parse_known_args()


def main() -> None:
    arguments, options = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the cluster, like Ctrl-C.
    profile = PROFILES[arguments.profile]
    volumes = VolumeSet(arguments.volumes, arguments.chunks, WORKLOAD)
    install_packages("linux-perf")
    print_limit(profile, arguments)
    with ExitStack() as stack:
        cluster = stack.enter_context(run_temporary_cluster(arguments, [
            "--chunkservers", str(arguments.chunkservers), *profile.injection_options, *options]))
        names = cluster.create_volumes(volumes.volume_count, volumes.chunks_per_volume)
        cluster.wait_until_healthy()
        nodes = list(cluster.list_chunkservers().values())
        command: Command = [arguments.program.with_name("cleat-load"),
                            "--config", cluster.config_path]
        with time_phase("prefill", nodes, WRITTEN_BYTES):
            client = stack.enter_context(start_load_process(
                command, names, volumes, arguments.working_set_mib,
                cluster.config_path.with_name("workload.toml")))
        for rate in arguments.rates:
            measure_rate(cluster, client, Load(profile, WORKLOAD, volumes, rate=rate), arguments)
        with time_phase("read-back", nodes, READ_BYTES):
            client.read_back()


if __name__ == "__main__":
    main()
