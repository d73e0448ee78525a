#!/usr/bin/python3
"""Runs one workload on several builds in turn, and prints a line for each run.

The default is the database mix on 20 volumes of 20 chunks. Costs are for each write, as
servers + clients, and include the workload's reads. See bench/README.md.
"""

import argparse
import shlex
import signal
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack
from operator import methodcaller
from pathlib import Path

from suite.bare_writer import compute_p99, run_bare_writer
from suite.cleat_system import CleatSystem
from suite.costs import enable_call_counting
from suite.model import (DISK, MEMORY, REFERENCE, Cost, Interface, Load, RunResult, RunSettings,
                         System, VolumeSet)
from suite.results import format_number
from suite.scripted_peer import start_scripted_peer

BIN_DIRECTORY = Path(__file__).resolve().parent.parent / "build" / "bin"
PROFILES = {profile.name: profile for profile in (REFERENCE, MEMORY, DISK)}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("variants", nargs="+", metavar="VARIANT",
                        help="a build directory and any options of `cleat dev up`, in one argument")
    parser.add_argument("--profile", choices=PROFILES, default=REFERENCE.name, help="the set-up")
    parser.add_argument("--workload", default="database", help="a preset or file of `cleat bench`")
    parser.add_argument("--rates", nargs="+", type=int, default=[6000], metavar="N",
                        help="writes/s; 0 keeps the workload's")
    parser.add_argument("--interface", choices=[value.name.lower() for value in Interface],
                        default="c_api", help="a gateway needs --volumes 1")
    for name, default, description in (
            ("--volumes", 20, "volume count"), ("--chunks", 20, "of each volume"),
            ("--working-set-mib", 1024, "prefilled data"), ("--repeats", 3, "runs of each rate"),
            ("--duration-s", 30, "measured time"), ("--warmup-s", 2, "load before each run"),
            ("--settle-s", 0, "idle time after the prefill")):
        parser.add_argument(name, type=int, default=default, metavar="N", help=description)
    parser.add_argument("--count-calls", action="store_true", help=enable_call_counting.__doc__)
    parser.add_argument("--peer", nargs=2, action="append", default=[], metavar=("NAME", "SCRIPT"),
                        help="a further system, as for run.py")
    parser.add_argument("--bin-directory", type=Path, default=BIN_DIRECTORY, metavar="PATH",
                        help="holds cleat-load, which drives every variant")
    return parser.parse_args()


def format_result(result: RunResult) -> str:
    name, first = next(iter(result.classes.items()))
    percentiles = (first.p50_ms, first.p99_ms, first.p999_ms, first.max_ms)
    parts = [f"{name} {'/'.join(map(format_number, percentiles))}"]
    if result.timeline:
        median_ms = statistics.median(p99_ms for _, p99_ms in result.timeline)
        parts.append(f"small {format_number(result.classes['small_writes'].p99_ms)} "
                     f"({format_number(median_ms)})")
    if "reads" in result.classes:
        parts.append(f"reads {format_number(result.classes['reads'].p99_ms)}")
    requests = result.classes.get("writes", first)
    request_rate = requests.requests_per_second
    parts.append(f"late {format_number(result.lateness_p99_ms or 0)} {request_rate:.0f}/s "
                 f"{requests.mib_per_second:.0f} MiB/s cores {result.server_cores:.2f}"
                 f"+{result.client_costs.get(Cost.CPU_SECONDS, 0):.1f}")
    parts += [f"{cost.value} {rate / request_rate:.1f}"
              f"+{result.client_costs[cost] / request_rate:.1f}"
              for cost, rate in result.server_costs.items() if cost is not Cost.CPU_SECONDS]
    return " ".join(parts)


def measure_load(system: System, load: Load, directory: Path) -> str:
    if not load.profile.uses_disk:
        return format_result(system.run_load(load))
    with run_bare_writer(directory / "bare-writer") as latencies_ms:
        result = system.run_load(load)
    return (f"{format_result(result)} bare {format_number(compute_p99(latencies_ms))}"
            f"/{format_number(max(latencies_ms))}")


def list_launchers(arguments: argparse.Namespace,
                   directory: Path) -> list[AbstractContextManager[System]]:
    settings = RunSettings(arguments.duration_s, arguments.warmup_s, arguments.working_set_mib)
    load_program = arguments.bin_directory / "cleat-load"
    launchers: list[AbstractContextManager[System]] = []
    for index, variant in enumerate(arguments.variants):
        build_directory, *options = shlex.split(variant)
        system = CleatSystem(variant, Path(build_directory, "bin"), load_program,
                             directory / str(index), settings)
        launchers.append(
            system.start_cluster([*PROFILES[arguments.profile].injection_options, *options]))
    return launchers + [
        start_scripted_peer(name, Path(script).resolve(), load_program, directory / f"peer-{index}",
                            settings) for index, (name, script) in enumerate(arguments.peer)]


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the clusters, like Ctrl-C.
    profile = PROFILES[arguments.profile]
    volumes = VolumeSet(arguments.volumes, arguments.chunks, arguments.workload,
                        interface=Interface[arguments.interface.upper()])
    loads = [Load(profile, arguments.workload, volumes, rate=rate) for rate in arguments.rates]
    with ExitStack() as stack, ThreadPoolExecutor() as executor:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(
            prefix="cleat-bench-", dir="/var/tmp" if profile.uses_disk else "/dev/shm")))
        if arguments.count_calls:
            enable_call_counting(arguments.bin_directory, directory)
        systems: list[System] = list(
            executor.map(stack.enter_context, list_launchers(arguments, directory)))
        list(executor.map(methodcaller("prepare_volumes", loads[0]), systems))
        time.sleep(arguments.settle_s)
        print("ms: p50/p99/p99.9/max; then the p99 of small writes (median of 250 ms intervals), "
              "of reads, and of the generator's lateness; on a disk, a bare writer's p99/max")
        for load in loads:
            for system in systems * arguments.repeats:
                print(f"{system.name}: {measure_load(system, load, directory)}", flush=True)
        list(executor.map(methodcaller("release_volumes"), systems))


if __name__ == "__main__":
    main()
