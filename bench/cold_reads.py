#!/usr/bin/python3
"""Measures scans, VACUUM and crash recovery on a mount, and on ext4 over `cleat nbd`.

Each step follows a remount, so no client cache holds its data. Needs root and nbdfuse.
"""

import argparse
import os
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path

from suite.cleat_cluster import CleatCluster
from suite.databases import DatabaseSettings, PostgreSql
from suite.model import BenchmarkError
from suite.mounts import mount_image, run_fuse_program
from suite.processes import Command, run_command, start_command, wait_until

MIB = 1 << 20
FILE_MIB = 320  # More than the mount's cache.
MOUNT_FLAGS: dict[str, list[str]] = {"mount": [], "uncached": ["--cache-size=0"]}
Mounter = Callable[[], AbstractContextManager[Path]]


@contextmanager
def mount_storage(storage: str, cleat: Command, volume: str, directory: Path) -> Iterator[Path]:
    """Formats the volume at the first call."""
    path = directory / "mount"
    is_new = not path.exists()
    if storage in MOUNT_FLAGS:
        if is_new:
            run_command(*cleat, "mkfs", volume)
        with run_fuse_program([*cleat, "mount", volume, path, *MOUNT_FLAGS[storage]], path):
            yield path
        return
    socket, image = directory / "socket", directory / "images/nbd"
    with start_command([*cleat, "nbd", volume, "--socket", socket]) as server:
        wait_until(socket.exists, "the NBD server listens")
        with run_fuse_program(["nbdfuse", image.parent, "--unix", socket], image.parent):
            if is_new:
                run_command("mkfs.ext4", "-q", "-N", 4096, "-E",
                            "lazy_itable_init=0,lazy_journal_init=0", image, "4G")
            with mount_image(image, path):
                yield path
        server.terminate()
        server.wait()


def measure_file_scans(mount: Mounter) -> dict[str, float]:
    block = os.urandom(MIB)
    with mount() as root:
        (root / "file").write_bytes(block * FILE_MIB)
    results = {}
    for read_bytes in (8192, MIB):
        parts = [block[offset:offset + read_bytes] for offset in range(0, MIB, read_bytes)]
        with mount() as root, (root / "file").open("rb", buffering=0) as file:
            start_time = time.monotonic()
            if any(file.read(read_bytes) != part for part in parts * FILE_MIB):
                raise BenchmarkError("the scan returned wrong data")
            results[f"{read_bytes // 1024} KiB MiB/s"] = FILE_MIB / (time.monotonic() - start_time)
    return results


def measure_database(mount: Mounter, database: PostgreSql) -> dict[str, float]:
    row_count = database.settings.scale * 100_000

    def check_balance(expected: int) -> None:
        if int(database.run_query("SELECT sum(abalance) FROM pgbench_accounts")) != expected:
            raise BenchmarkError(f"the sum of the balances is not {expected}")

    results = {}
    with mount() as root, database.start_server(root / "data"):
        pass
    with mount() as root, database.start_server(root / "data") as server:
        start_time = time.monotonic()
        check_balance(0)
        results["scan s"] = time.monotonic() - start_time
        database.run_query("UPDATE pgbench_accounts SET abalance = 1 WHERE aid % 100 = 0")
        server.send_signal(database.abort_signal)
        server.wait()
    with mount() as root:
        os.listdir(root)  # Waits until the mount is ready.
        start_time = time.monotonic()
        with database.start_server(root / "data"):
            results["recovery s"] = time.monotonic() - start_time
    with mount() as root, database.start_server(root / "data"):
        start_time = time.monotonic()
        database.run_query("VACUUM pgbench_accounts")
        database.run_query("CHECKPOINT")
        results["VACUUM and checkpoint s"] = time.monotonic() - start_time
        check_balance(row_count // 100)
    return results


def measure_storage(storage: str, directory: Path, arguments: argparse.Namespace) -> None:
    directory.chmod(0o755)
    cluster = CleatCluster(arguments.program.resolve(), directory / "cluster")
    with cluster.start_cluster([]):
        [volume] = cluster.create_volumes(1, 1)

        def mount() -> AbstractContextManager[Path]:
            return mount_storage(storage, cluster.client_command, volume, directory)

        settings = DatabaseSettings(arguments.scale, cache_mib=32, has_atomic_pages=True)
        results = measure_file_scans(mount)
        results |= measure_database(mount, PostgreSql(directory / "runtime", settings))
    print(storage, *(f"{name}: {value:.2f}" for name, value in results.items()), sep="; ",
          flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("storages", nargs="+", choices=[*MOUNT_FLAGS, "nbd"], help="one run each")
    parser.add_argument("--program", type=Path, default=Path("build/bin/cleat"))
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--scale", type=int, default=25, help="pgbench's; a table of 13 MiB each")
    arguments = parser.parse_args()
    for storage in arguments.storages:
        with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
            measure_storage(storage, Path(directory), arguments)


if __name__ == "__main__":
    main()
