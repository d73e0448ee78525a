#!/usr/bin/python3
"""Measures Cleat's performance targets beside its baseline, the hardware roofline and peers.

Writes table.md, latency.png, results.json and reports.jsonl. See bench/README.md.
"""

import argparse
import shlex
import signal
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, nullcontext
from pathlib import Path

from suite.baseline import build_baseline
from suite.ceph_cluster import CephCluster
from suite.cleat_system import CleatSystem
from suite.costs import enable_call_counting
from suite.roofline import HardwareRoofline
from suite.model import (BASELINE_NAME, CLEAT_NAME, PROFILES, BenchmarkError, Profile, RunSettings,
                         System)
from suite.results import Results, format_table, save_plot
from suite.rows import Row
from suite.scripted_peer import start_scripted_peer
from suite.session import Session
from suite.targets import ROOFLINE_ID, list_roofline_metrics, list_rows

REPOSITORY = Path(__file__).resolve().parent.parent
BUILD_DIRECTORY = REPOSITORY / "build"
SYSTEM_NAMES = ("cleat", "baseline", "ceph", "roofline")
PROFILE_PREFIXES = ("memory", "reference", "disk")


def parse_seconds(text: str) -> float:
    seconds = float(text)
    if not 0.1 <= seconds <= 86400:
        raise argparse.ArgumentTypeError(f"'{text}' is outside the range 0.1 to 86400")
    return seconds


def parse_positive_integer(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"'{text}' is not a positive integer")
    return int(text)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    target_ids = list(dict.fromkeys(row.target_id for row in list_rows()))
    parser.add_argument("--targets", nargs="+", type=str.upper, choices=target_ids,
                        default=target_ids, metavar="ID",
                        help=f"any of {' '.join(target_ids)} (default: all)")
    parser.add_argument("--profiles", nargs="+", choices=PROFILE_PREFIXES,
                        default=PROFILE_PREFIXES, help="default: all")
    parser.add_argument("--systems", nargs="*", choices=SYSTEM_NAMES, default=SYSTEM_NAMES,
                        help="default: all; Ceph's packages are installed if they are missing")
    parser.add_argument("--peer", nargs=2, action="append", default=[], metavar=("NAME", "SCRIPT"),
                        help="a further system, which the script starts and stops")
    for name, parse, default, description in (
            ("--repeats", parse_positive_integer, 3, "runs of each load"),
            ("--duration-s", parse_seconds, 10, "measured time; 3 times for the mix and T16"),
            ("--warmup-s", parse_seconds, 2, "load before the measured time"),
            ("--working-set-mib", parse_positive_integer, 4096, "prefilled data")):
        parser.add_argument(name, type=parse, default=default, metavar="N",
                            help=f"{description} (default {default})")
    for name, path, description in (
            ("--bin-directory", BUILD_DIRECTORY / "bin",
             "holds cleat, cleat-load and cleat-roofline"),
            ("--memory-directory", Path("/dev/shm"), "a tmpfs with about 80 GiB free"),
            ("--disk-directory", Path("/var/tmp"), "on the disk under test, with 50 GiB free"),
            ("--output-directory", BUILD_DIRECTORY / "benchmark", "receives the results")):
        parser.add_argument(name, type=Path, default=path, metavar="PATH",
                            help=f"{description} (default {path})")
    parser.add_argument("--baseline-bin-directory", type=Path, metavar="PATH",
                        help="the same for the baseline (default: build bench/BASELINE from Git)")
    parser.add_argument("--dev-options", type=shlex.split, default=[], metavar="TEXT",
                        help="further options of `cleat dev up`, as in --dev-options='--disks 2'")
    parser.add_argument("--count-calls", action="store_true", help=enable_call_counting.__doc__)
    parser.add_argument("--merge", nargs="+", type=Path, metavar="RESULTS_JSON",
                        help="run nothing; combine the results of earlier runs")
    return parser.parse_args()


def list_launchers(arguments: argparse.Namespace, profile: Profile, rows: Sequence[Row],
                   directory: Path) -> Iterator[AbstractContextManager[System]]:
    """Each context manager starts one system."""
    settings = RunSettings(arguments.duration_s, arguments.warmup_s, arguments.working_set_mib)
    load_program = arguments.bin_directory / "cleat-load"
    for name, bin_directory in ((CLEAT_NAME, arguments.bin_directory),
                                (BASELINE_NAME, arguments.baseline_bin_directory)):
        if name.lower() in arguments.systems:
            cleat = CleatSystem(name, bin_directory, load_program, directory / name.lower(),
                                settings)
            yield cleat.start_cluster([*profile.injection_options, *arguments.dev_options])
    if "ceph" in arguments.systems and any(row.load.runs_on_fio_peers for row in rows):
        yield CephCluster(directory / "ceph", settings).start_cluster()
    if any(row.load.runs_on_peers for row in rows):
        for index, (name, script) in enumerate(arguments.peer):
            yield start_scripted_peer(name, Path(script).resolve(), load_program,
                                      directory / f"peer-{index}", settings)
    if "roofline" in arguments.systems:
        yield nullcontext(HardwareRoofline(arguments.bin_directory / "cleat-roofline", directory,
                                           settings))


def measure_profile(arguments: argparse.Namespace, profile: Profile, rows: Sequence[Row],
                    session: Session) -> None:
    parent = arguments.disk_directory if profile.uses_disk else arguments.memory_directory
    start_time = time.monotonic()
    with tempfile.TemporaryDirectory(prefix="cleat-bench-", dir=parent) as directory, \
            ExitStack() as stack:
        launchers = list(list_launchers(arguments, profile, rows, Path(directory).resolve()))
        with ThreadPoolExecutor() as executor:
            systems: list[System] = list(executor.map(stack.enter_context, launchers))
        print(f"start {profile.name}: {time.monotonic() - start_time:.1f} s", file=sys.stderr)
        session.run_rows(rows, systems)


def measure_profiles(arguments: argparse.Namespace, results: Results) -> None:
    selected_rows = [row for row in list_rows() if row.target_id in arguments.targets
                     and row.load.profile.name.startswith(tuple(arguments.profiles))]
    if not selected_rows:
        raise BenchmarkError("none of the selected targets runs in a selected profile")
    if "baseline" in arguments.systems and arguments.baseline_bin_directory is None:
        arguments.baseline_bin_directory = build_baseline(REPOSITORY, BUILD_DIRECTORY)
    report_log = arguments.output_directory / "reports.jsonl"
    report_log.unlink(missing_ok=True)
    session = Session(results, report_log, arguments.repeats)
    for profile in PROFILES:
        if rows := [row for row in selected_rows if row.load.profile == profile]:
            if ROOFLINE_ID not in arguments.targets:
                rows += [row for row in list_roofline_metrics() if row.load.profile == profile]
            measure_profile(arguments, profile, rows, session)


def write_outputs(results: Results, output_directory: Path) -> None:
    results.save_file(output_directory / "results.json")
    table = format_table(results)
    (output_directory / "table.md").write_text(table)
    print(table, end="")
    plot_path = output_directory / "latency.png"
    plot_path.unlink(missing_ok=True)
    if results.curves:
        save_plot(results, plot_path)


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the clusters, like Ctrl-C.
    results = Results()
    try:
        arguments.output_directory.mkdir(parents=True, exist_ok=True)
        for path in arguments.merge or []:
            results.merge_file(path)
        with tempfile.TemporaryDirectory() as counter_directory:
            if arguments.count_calls:
                enable_call_counting(arguments.bin_directory, Path(counter_directory))
            if not arguments.merge:
                measure_profiles(arguments, results)
    except (BenchmarkError, OSError, KeyboardInterrupt) as error:
        results.failures.append(str(error) or "interrupted")
        print(f"run.py: {results.failures[-1]}", file=sys.stderr)
    if results.values or results.curves:
        write_outputs(results, arguments.output_directory)
    return 1 if results.failures else 0


if __name__ == "__main__":
    sys.exit(main())
