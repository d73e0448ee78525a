"""Controls the processes of a large `cleat dev` cluster."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from suite.model import BenchmarkError
from suite.processes import run_command, wait_until

BINARY_DIRECTORY = Path(__file__).resolve().parents[2] / "build" / "bin"
MAX_VOLUME_CHUNKS = 4096
FIRST_GROUP_ID = 60_000


def get_time_s() -> float:
    """Reads the clock that Cleat's processes use."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


@dataclass(frozen=True)
class Node:
    name: str
    pid: int
    rack: str | None
    address: str


class FleetCluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.config_path = directory / "client.toml"
        self._group_ids: dict[str, int] = {}

    def run_cleat(self, *arguments: str | Path | int) -> str:
        return run_command(BINARY_DIRECTORY / "cleat", "--config", self.config_path, *arguments)

    def run_dev_command(self, command: str, *arguments: str | int) -> str:
        return self.run_cleat("dev", command, "--dir", self.directory, *arguments)

    def get_status(self) -> dict[str, Any]:
        status: dict[str, Any] = json.loads(self.run_cleat("status", "--json"))
        return status

    def wait_until_healthy(self) -> None:
        def is_healthy() -> bool:
            with suppress(BenchmarkError):  # No leader may answer yet.
                return self.get_status()["healthy"] is True
            return False

        wait_until(is_healthy, "the cluster is healthy", 90)

    def list_nodes(self, role: str) -> list[Node]:
        """Returns the running nodes."""
        report = json.loads(self.run_dev_command("status", "--json"))
        return [Node(node["name"], node["pid"], node["rack"], node["address"])
                for node in report["nodes"] if node["running"] and node["role"] == role]

    def find_controller_leader(self) -> Node:
        name = self.get_status()["controller_leader"]
        return next(node for node in self.list_nodes("controller") if node.name == name)

    def find_etcd_leader(self) -> Node:
        for node in self.list_nodes("etcd"):
            credential = self.directory / node.name / "etcd-credential.pem"
            options = ["--cacert", credential.with_name("etcd-authority.pem"), "--cert", credential,
                       "--key", credential] if credential.exists() else []
            report = run_command("etcdctl", "--endpoints", node.address, *map(str, options),
                                 "endpoint", "status", "--write-out", "json")
            status = json.loads(report)[0]["Status"]
            if status.get("leader") == status["header"]["member_id"]:
                return node
        raise BenchmarkError("etcd has no leader")

    def count_log_lines(self, text: str) -> int:
        return sum(path.read_text().count(text) for path in self.directory.glob("*/log"))

    def start_nodes(self, nodes: Iterable[Node]) -> None:
        with ThreadPoolExecutor(32) as pool:
            list(pool.map(self._start_node, nodes))

    def _start_node(self, node: Node) -> None:
        group_id = self._group_ids.get(node.name)
        prefix = [] if group_id is None else ["setpriv", f"--regid={group_id}", "--clear-groups"]
        run_command(*prefix, BINARY_DIRECTORY / "cleat", "dev", "start", "--dir", self.directory,
                    node.name)

    def assign_groups(self, nodes: Iterable[Node]) -> None:
        """From its next start, each node has a group ID by which a partition finds its packets."""
        self._group_ids = {node.name: FIRST_GROUP_ID + index for index, node in enumerate(nodes)}

    @contextmanager
    def kill_nodes(self, nodes: list[Node]) -> Iterator[None]:
        send_signal(nodes, signal.SIGKILL)
        yield
        self.start_nodes(nodes)

    @contextmanager
    def pause_nodes(self, nodes: list[Node]) -> Iterator[None]:
        send_signal(nodes, signal.SIGSTOP)
        yield
        send_signal(nodes, signal.SIGCONT)

    @contextmanager
    def partition_nodes(self, nodes: list[Node]) -> Iterator[None]:
        """Drops all that the nodes send, and all that is sent to their addresses. The caller must
        be in a private network namespace."""
        script = ["table ip partition {", "chain output {", "type filter hook output priority 0"]
        for node in nodes:
            script += [f"meta skgid {self._group_ids[node.name]} drop",
                       f"tcp dport {node.address.rpartition(':')[2]} drop"]
        subprocess.run(["nft", "-f", "-"], input="\n".join([*script, "}", "}", ""]), text=True,
                       check=True)
        yield
        run_command("nft", "delete", "table", "ip", "partition")


def send_signal(nodes: Iterable[Node], signal_number: int) -> None:
    for node in nodes:
        os.kill(node.pid, signal_number)
