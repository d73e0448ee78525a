"""Runs scenarios against a cluster under load, and checks the history. Start it by run_check.py."""

import argparse
import contextlib
import dataclasses
import importlib
import json
import signal
import statistics
import sys
import tempfile
import time
import traceback
from collections import Counter
from pathlib import Path
from typing import Any, Iterator

from harness.mount import CAN_MOUNT
from outside import disks, replicas
from outside.cluster import Cluster, GrantObserver
from outside.deployment import CHUNKSERVER, CONTROLLER, ETCD, Deployment
from outside.front_end_load import FILES, MOUNT, NBD, FrontEndLoad
from outside.load import SITES, LoadOptions, VolumeLoad
from outside.nemesis import Nemesis
from outside.network import LoopbackNetwork, NamespaceNetwork, Network
from outside.scenario import SCENARIOS
from outside.volatile_disk import VolatileDisk

for family in ("process", "network", "random", "disk", "several_disk", "restore", "load", "power",
               "operator", "front_end", "snapshot", "slow_node"):
    importlib.import_module(f"outside.{family}_scenarios")

# A scrub or a verification repairs such replicas, after which no other check would notice.
DIVERGENCE_MESSAGE = "differ in bytes"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="run_check.py", formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--output", type=Path, required=True, help="new directory for histories and logs")
    add("--duration", type=float, default=1800, help="seconds; with 0, one round of scenarios")
    add("--seed", type=int, default=1, help="of the scenarios and the requests")
    add("--scenarios", nargs="+", choices=SCENARIOS, metavar="NAME",
        help=f"run only these: {', '.join(SCENARIOS)}")
    add("--data-parent", type=Path, default="/dev/shm", help="directory for the nodes' data")
    add("--power-loss", action="store_true",
        help="run the scenarios for power loss instead of the others; needs root and loop devices")
    add("--chunkservers", type=int, default=5, help="with 3, drains and rebuilds are skipped")
    add("--chunkserver-setting", action="append", default=[], metavar="TOML_LINE")
    add("--controller-setting", action="append", default=[], metavar="TOML_LINE")
    add("--volumes", type=int, default=2, help="each has a writer and five readers")
    add("--front-ends", nargs="*", choices=[NBD, MOUNT, FILES], default=[NBD, MOUNT, FILES],
        help="each gets one more volume, with a writer and two readers; they need root")
    add("--chunks", type=int, default=3, help="of each volume")
    add("--region-mib", type=int, default=32, help="in use at each end of each chunk")
    add("--write-rate", type=int, default=1500, help="requests per second of each writer")
    add("--read-rate", type=int, default=300, help="requests per second of each reader")
    add("--depth", type=int, default=128, help="outstanding requests of each writer")
    add("--pages", action="store_true", help="use only aligned 16 KiB requests")
    add("--in-private-namespaces", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


def create_cluster(arguments: argparse.Namespace, stack: contextlib.ExitStack) -> Cluster:
    has_namespaces = arguments.in_private_namespaces
    network: Network = NamespaceNetwork(SITES) if has_namespaces else LoopbackNetwork()
    node_counts = {ETCD: 3, CONTROLLER: 3, CHUNKSERVER: arguments.chunkservers}
    nodes = network.create_nodes(
        [f"{role}-{index + 1}" for role, count in node_counts.items() for index in range(count)])
    data_directory = Path(stack.enter_context(
        tempfile.TemporaryDirectory(prefix="cleat-fault-", dir=arguments.data_parent)))
    deployment = Deployment(
        arguments.output / "deployment", data_directory, nodes,
        {CHUNKSERVER: arguments.chunkserver_setting, CONTROLLER: arguments.controller_setting})
    deployment.create_files()
    (arguments.output / "logs").mkdir()
    cluster = Cluster(deployment, network, arguments.output / "logs")
    for name in cluster.list_names(CHUNKSERVER):
        directory = cluster.get_data_directory(name)
        if arguments.power_loss:
            cluster.volatile_disks[name] = stack.enter_context(
                contextlib.closing(VolatileDisk(directory)))
        elif has_namespaces:
            stack.enter_context(disks.mount_own_file_system(directory))
    stack.callback(cluster.close)
    cluster.start()
    return cluster


def start_loads(arguments: argparse.Namespace, cluster: Cluster,
                stack: contextlib.ExitStack) -> list[VolumeLoad]:
    options = LoadOptions(arguments.chunks, arguments.region_mib, arguments.write_rate,
                          arguments.read_rate, arguments.depth, arguments.pages, arguments.seed)
    load_types = {f"volume-{index + 1}": VolumeLoad for index in range(arguments.volumes)}
    if arguments.in_private_namespaces:
        load_types |= {name: FrontEndLoad for name in arguments.front_ends
                       if name == NBD or CAN_MOUNT}
    loads = []
    for index, (volume, load_type) in enumerate(load_types.items()):
        cluster.run_command("volume", "create", volume, "--size", f"{10 * arguments.chunks}GiB")
        load = load_type(volume, cluster.deployment.client_config, arguments.output / volume,
                         dataclasses.replace(options, seed=options.seed * 100 + index),
                         cluster.network.get_command_prefix)
        loads.append(stack.enter_context(contextlib.closing(load)))
        load.wait_for_open_writer()
    return loads


def generate_scenario_names(arguments: argparse.Namespace, nemesis: Nemesis) -> Iterator[str]:
    """Shuffled rounds, so that even a short run has every scenario about equally often."""
    names = arguments.scenarios or [
        name for name, scenario in SCENARIOS.items() for _ in range(scenario.weight)]
    names = [name for name in names
             if arguments.in_private_namespaces or not SCENARIOS[name].needs_namespaces
             if arguments.chunkservers >= SCENARIOS[name].min_chunkserver_count
             if arguments.power_loss == SCENARIOS[name].needs_volatile_disks]
    assert names, "every selected scenario needs namespaces, more chunkservers or another mode"
    if arguments.duration == 0:
        yield from names
    deadline = time.monotonic() + arguments.duration
    while True:
        for name in nemesis.random.sample(names, len(names)):
            if time.monotonic() >= deadline:
                return
            yield name


def run_scenarios(arguments: argparse.Namespace, nemesis: Nemesis, summary: dict[str, Any]) -> None:
    def sum_epochs() -> int:
        return sum(chunk.epoch for chunk in nemesis.list_chunks())

    nemesis.cluster.wait_until_healthy()
    observer = GrantObserver(nemesis.cluster, [load.volume for load in nemesis.loads])
    summary |= {"faults": nemesis.fault_counts, "scenarios": Counter(), "new_epochs": Counter()}
    epoch_sum = sum_epochs()
    for name in generate_scenario_names(arguments, nemesis):
        nemesis.log(name)
        with nemesis.record_interval("fault", name):
            SCENARIOS[name].run(nemesis)
            nemesis.wait_for_progress()
            nemesis.cluster.wait_until_healthy()
        previous_sum, epoch_sum = epoch_sum, sum_epochs()
        summary["scenarios"][name] += 1
        if not name.startswith("restore_"):  # A restore skips epochs.
            summary["new_epochs"][name] += epoch_sum - previous_sum
    summary["epochs_with_one_primary"] = observer.stop_and_check()


def check_final_replicas(nemesis: Nemesis) -> None:
    """Once by the product's own verification, and once from the disks."""
    cluster = nemesis.cluster
    for load in nemesis.loads:
        load.stop()
    cluster.wait_until_healthy()
    for load in nemesis.loads:
        cluster.run_command("volume", "verify", load.volume)
    cluster.stop_nodes(cluster.list_names(CHUNKSERVER), signal.SIGKILL)
    copies = nemesis.record_copies()
    for load in nemesis.library_loads:
        chunks = cluster.list_chunks(load.volume)
        assert len(chunks) == load.options.chunk_count, f"{load.volume} has chunks {chunks}"
        for chunk in chunks:
            paths = copies[chunk.volume, chunk.index]
            first, second, third = [replicas.read_contents(paths[name]) for name in chunk.replicas]
            assert first and first == second == third, f"the replicas of {chunk} differ: {paths}"
    for log in cluster.log_directory.glob("chunkserver-*.log"):
        assert DIVERGENCE_MESSAGE not in log.read_text(errors="replace"), f"{log} has a divergence"


def summarize_reports(reports_by_volume: dict[str, Any], summary: dict[str, Any]) -> None:
    reports = list(reports_by_volume.values())
    summary["requests_by_volume"] = {
        volume: {key: report["counts"][key] for key in ("acknowledged_writes", "reads", "writers")}
        for volume, report in reports_by_volume.items()}
    summary["requests"] = sum((Counter(report["counts"]) for report in reports), Counter())
    summary["failures"] += [f"{volume}: {text}" for volume, report in reports_by_volume.items()
                            for text in report["violations"]]
    summary["write_stall_ms"] = {}
    for name in reports[0]["stalls_us"]:
        stalls = [max(values) // 1000
                  for values in zip(*(report["stalls_us"][name] for report in reports))]
        summary["write_stall_ms"][name] = {"median": statistics.median(stalls), "max": max(stalls)}


def main() -> int:
    arguments = parse_arguments()
    arguments.output = arguments.output.resolve()
    arguments.output.mkdir(parents=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    fault_history = arguments.output / "faults.history"
    summary: dict[str, Any] = {"failures": []}
    with contextlib.ExitStack() as stack:
        cluster = create_cluster(arguments, stack)
        loads = start_loads(arguments, cluster, stack)
        nemesis = Nemesis(cluster, loads, fault_history, arguments.seed)
        try:
            run_scenarios(arguments, nemesis, summary)
            check_final_replicas(nemesis)
        except (Exception, KeyboardInterrupt):  # The history so far is still worth checking.
            summary["failures"].append(traceback.format_exc())
    summarize_reports({load.volume: load.check_history(fault_history) for load in loads}, summary)
    text = json.dumps(summary, indent=1)
    (arguments.output / "summary.json").write_text(text + "\n")
    print(text, *summary["failures"], "FAILED" if summary["failures"] else "PASSED", sep="\n")
    return 1 if summary["failures"] else 0


if __name__ == "__main__":
    sys.exit(main())
