#!/usr/bin/python3
"""Measures PostgreSQL and MariaDB on a Cleat mount, on the local disk and on Ceph RBD.

Each storage runs alone, on a copy of the same database. Ceph needs root. See bench/README.md.
"""

import argparse
import os
import shutil
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

from suite.databases import (TIMEOUT_S, Database, DatabaseSettings, LoadResult, MariaDb, PostgreSql,
                             Workload)
from suite.model import BenchmarkError
from suite.mounts import mount_ceph, mount_cleat
from suite.processes import run_command

DATABASES: dict[str, type[Database]] = {"postgresql": PostgreSql, "mariadb": MariaDb}
STORAGES = ("cleat", "local", "ceph")
WARMUP_S = 1
CEPH_FREE_MIB = 256
CEPH_GROWTH_MIB_PER_S = 16
# By database name and workload, then by storage.
Results = dict[tuple[str, Workload], dict[str, list[LoadResult]]]


def create_template(database: Database, directory: Path) -> None:
    with database.start_server(directory):
        pass


def copy_durably(source: Path, target: Path) -> None:
    """Writes every byte, so that no commit has to allocate log space, as in steady state."""
    run_command("cp", "--archive", "--sparse=never", "--reflink=never", *source.iterdir(), target,
                timeout_s=TIMEOUT_S)
    run_command("sync", *target.rglob("*"), timeout_s=TIMEOUT_S)


@contextmanager
def open_storage(storage: str, directory: Path, templates: Path,
                 arguments: argparse.Namespace) -> Iterator[Path]:
    """Yields a directory on `storage` with a copy of the contents of `templates`."""
    directory.mkdir()
    if storage == "cleat":
        with mount_cleat(arguments.program, directory) as (root, _):
            copy_durably(templates, root)
            yield root
    elif storage == "ceph":
        used_mib = sum(path.stat().st_size for path in templates.rglob("*")) >> 20
        image_mib = used_mib + CEPH_FREE_MIB + CEPH_GROWTH_MIB_PER_S * arguments.duration_s
        with mount_ceph(directory, image_mib, lambda root: copy_durably(templates, root)) as root:
            yield root
    else:
        copy_durably(templates, directory)
        yield directory
    shutil.rmtree(directory)


def run_load(database: Database, workload: Workload, client_count: int,
             duration_s: int) -> LoadResult:
    command = database.make_load_command(workload, client_count, duration_s)
    return database.parse_load_result(run_command(*command, timeout_s=duration_s + TIMEOUT_S))


def measure_database(database: Database, data_directory: Path,
                     arguments: argparse.Namespace) -> Iterator[tuple[Workload, LoadResult]]:
    with database.start_server(data_directory) as server:
        database.fill_cache()
        for workload in Workload:
            run_load(database, workload, arguments.clients, WARMUP_S)
            yield workload, run_load(database, workload, arguments.clients, arguments.duration_s)
            if workload is Workload.OLTP and not database.keeps_oltp_invariant():
                raise BenchmarkError(f"the tables in {data_directory} are inconsistent")
        # A clean shutdown would write the whole cache, for a copy that is deleted.
        server.send_signal(database.abort_signal)
        server.wait()
    shutil.rmtree(data_directory)  # Otherwise the kernel writes its dirty pages in the next run.


def measure_storages(directory: Path, arguments: argparse.Namespace) -> Results:
    databases = []
    for name in arguments.databases:
        settings = DatabaseSettings(getattr(arguments, f"{name}_scale"), arguments.cache_mib, True)
        databases.append(DATABASES[name](directory / f"{name}-run", settings))
    templates = directory / "templates"
    templates.mkdir()
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda item: create_template(item, templates / item.name), databases))
    results: Results = defaultdict(lambda: defaultdict(list))
    for storage in arguments.storages * arguments.repeats:
        start_time = time.monotonic()
        has_atomic_pages = storage == "cleat" or not arguments.protect_peer_pages
        with open_storage(storage, directory / storage, templates, arguments) as root:
            for database in databases:
                database.settings = replace(database.settings, has_atomic_pages=has_atomic_pages)
                for workload, result in measure_database(database, root / database.name, arguments):
                    results[database.name, workload][storage].append(result)
        print(f"Measured {storage} in {time.monotonic() - start_time:.0f} s", file=sys.stderr)
    return results


def format_values(values: list[float], precision: int) -> str:
    median, low, high = (f"{value:,.{precision}f}"
                         for value in (statistics.median(values), min(values), max(values)))
    return median if len(values) == 1 else f"{median} ({low} to {high})"


def print_results(results: Results) -> None:
    print("| Database | Workload | Storage | Transactions/s | p99, ms | Cleat's rate ÷ this |")
    print("| --- " * 6 + "|")
    for (name, workload), runs_by_storage in results.items():
        rates = {storage: [run.transactions_per_second for run in runs]
                 for storage, runs in runs_by_storage.items()}
        for storage, runs in runs_by_storage.items():
            ratios = [cleat / rate for cleat, rate in zip(rates.get("cleat", []), rates[storage])]
            cells = [name, workload.value, storage, format_values(rates[storage], 0),
                     format_values([run.p99_ms for run in runs], 2),
                     format_values(ratios, 2) if ratios and storage != "cleat" else ""]
            print(f"| {' | '.join(cells)} |")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path("build/bin/cleat"))
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"),
                        help="on the disk to measure, and reachable by every user")
    parser.add_argument("--storages", nargs="+", choices=STORAGES, default=list(STORAGES))
    parser.add_argument("--databases", nargs="+", choices=DATABASES, default=list(DATABASES))
    parser.add_argument("--clients", type=int, default=16)
    parser.add_argument("--postgresql-scale", type=int, default=16, help="pgbench's scale factor")
    parser.add_argument("--mariadb-scale", type=int, default=5, help="units of 100,000 rows")
    parser.add_argument("--cache-mib", type=int, default=512, help="also the size of InnoDB's log")
    parser.add_argument("--duration-s", type=int, default=6)
    parser.add_argument("--repeats", type=int, default=1, help="prints the median and the range")
    parser.add_argument("--protect-peer-pages", action="store_true",
                        help="full-page writes and the doublewrite buffer, except on Cleat")
    arguments = parser.parse_args()
    load_average = os.getloadavg()[0]
    try:
        with tempfile.TemporaryDirectory(prefix="cleat-", dir=arguments.directory) as directory:
            os.chmod(directory, 0o755)
            results = measure_storages(Path(directory), arguments)
    except BenchmarkError as error:
        print(f"error: {error}", file=sys.stderr)
        return 1
    print(f"Load average at the start: {load_average:.1f}\n")
    print_results(results)
    return 0


if __name__ == "__main__":
    sys.exit(main())
