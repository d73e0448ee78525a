"""A `cleat dev` cluster."""

import argparse
import json
import os
import signal
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from .model import BenchmarkError
from .processes import Command, run_command, wait_until

CHUNK_GIB = 10


def wait_for_phase(process: "subprocess.Popen[str]", phase: str) -> None:
    assert process.stderr is not None
    output = ""
    while line := process.stderr.readline():
        if line == f"phase: {phase}\n":
            return
        output += line
    raise BenchmarkError(f"the load generator ended before phase {phase}: {output.strip()}")


class CleatCluster:
    def __init__(self, program: Path, directory: Path) -> None:
        self._program = program
        self._directory = directory
        self.config_path = directory / "client.toml"
        self.client_command: Command = [program, "--config", self.config_path]
        self._volume_names: set[str] = set()

    @contextmanager
    def start_cluster(self, options: Sequence[str]) -> Iterator["CleatCluster"]:
        try:
            self._run_dev("up", *options)
            yield self
        finally:
            if self.config_path.exists():
                self._run_dev("down")

    def create_volumes(self, count: int, chunk_count: int, prefix: str = "bench") -> list[str]:
        names = [f"{prefix}-{count}x{chunk_count}-{index}" for index in range(count)]
        for name in names:
            if name not in self._volume_names:
                run_command(*self.client_command, "volume", "create", name,
                            "--size", f"{chunk_count * CHUNK_GIB}GiB")
                self._volume_names.add(name)
        return names

    def delete_volumes(self, names: Sequence[str]) -> None:
        """Killed clients still count as users. The baseline has neither that check nor --force."""
        for name in names:
            try:
                run_command(*self.client_command, "volume", "delete", name)
            except BenchmarkError as error:
                if "is in use" not in str(error):
                    raise
                run_command(*self.client_command, "volume", "delete", name, "--force")
            self._volume_names.discard(name)

    def find_primary(self, volume_name: str) -> str:
        """Returns the name of the primary of the volume's first chunk."""
        return str(self.query_json("volume", "info", volume_name)["chunks"][0]["primary"])

    def start_node(self, name: str) -> None:
        self._run_dev("start", name)

    def add_node(self) -> None:
        self._run_dev("add")

    def stop_node(self, name: str, signal_number: signal.Signals) -> None:
        os.kill(self.get_node(name)["pid"], signal_number)
        wait_until(lambda: not self.get_node(name)["running"], f"{name} has exited")

    def get_node(self, name: str) -> Any:
        return next(node for node in self.list_nodes() if node["name"] == name)

    def wait_until_healthy(self) -> None:
        wait_until(lambda: bool(self.query_json("status")["healthy"]), "Cleat is healthy")

    def list_chunkservers(self) -> dict[str, Any]:
        return {node["name"]: node for node in self.list_nodes() if node["role"] == "chunkserver"}

    def list_nodes(self) -> Any:
        return json.loads(self._run_dev("status", "--json"))["nodes"]

    def list_server_pids(self) -> list[int]:
        nodes = self.list_chunkservers()
        if stopped := [name for name, node in nodes.items() if not node["running"]]:
            raise BenchmarkError(f"chunkservers exited unexpectedly: {', '.join(stopped)}")
        return [node["pid"] for node in nodes.values()]

    def query_json(self, *arguments: str) -> Any:
        return json.loads(run_command(*self.client_command, *arguments, "--json"))

    def _run_dev(self, subcommand: str, *arguments: str) -> str:
        return run_command(self._program, "dev", subcommand, "--dir", self._directory, *arguments)


def add_cluster_arguments(parser: argparse.ArgumentParser) -> None:
    """Adds the arguments that `run_temporary_cluster` reads."""
    parser.add_argument("--program", type=Path, default=Path("build/bin/cleat"))
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"),
                        help="the parent of the temporary cluster")


@contextmanager
def run_temporary_cluster(arguments: argparse.Namespace,
                          options: Sequence[str]) -> Iterator[CleatCluster]:
    with (tempfile.TemporaryDirectory(prefix="cleat-", dir=arguments.directory) as directory,
          CleatCluster(arguments.program, Path(directory)).start_cluster(options) as cluster):
        yield cluster
