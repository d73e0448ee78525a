"""The fleet's layout, and the daemons and volumes of one of its machines."""

import json
import os
import signal
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness.command import CLEAT
from outside.deployment import CHUNKSERVER, CONTROLLER, ETCD, Deployment, Node
from suite.cleat_cluster import CHUNK_GIB
from suite.model import BenchmarkError
from suite.processes import run_command

CONTROL_HOST_COUNT = 3
MAX_RACK_COUNT = 30
CONTROLLER_PORT = 7000
CHUNKSERVER_PORT = 7001
# Each storage machine's client has these volumes: 133 chunks, the fleet's share of one machine.
LOAD_VOLUME_CHUNK_COUNTS = (64, 32, 16, 10, 5, 3)
HISTORY_VOLUME_CHUNK_COUNT = 3


def build_deployment(hosts: list[str], directory: Path, data_directory: Path,
                     chunkserver_settings: list[str]) -> Deployment:
    """The first three hosts run etcd and a controller. The others store, and generate load."""
    if len(hosts) < CONTROL_HOST_COUNT + 3:
        raise BenchmarkError(f"got {len(hosts)} hosts; expected at least {CONTROL_HOST_COUNT + 3}")
    nodes = []
    for number, host in enumerate(hosts[:CONTROL_HOST_COUNT], 1):
        nodes += [Node(f"{ETCD}-{number}", host, 2379, 2380, bind_host="0.0.0.0"),
                  Node(f"{CONTROLLER}-{number}", host, CONTROLLER_PORT)]
    nodes += [Node(f"{CHUNKSERVER}-{number}", host, CHUNKSERVER_PORT,
                   rack=f"rack-{number % MAX_RACK_COUNT}")
              for number, host in enumerate(hosts[CONTROL_HOST_COUNT:], 1)]
    return Deployment(directory, data_directory, nodes, {CHUNKSERVER: chunkserver_settings})


@dataclass
class Machine:
    deployment: Deployment
    host: str
    run_directory: Path  # Receives logs and process IDs.

    @property
    def nodes(self) -> list[Node]:
        return [node for node in self.deployment.nodes if node.host == self.host]

    @property
    def client_command(self) -> list[str | Path]:
        return [CLEAT, "--config", self.deployment.client_config]

    @property
    def load_volume_names(self) -> list[str]:
        return [f"{self.host}-{index}" for index in range(len(LOAD_VOLUME_CHUNK_COUNTS))]

    @property
    def history_volume_name(self) -> str:
        return f"{self.host}-history"

    def find_node(self, role: str) -> Node | None:
        return next((node for node in self.nodes if node.role == role), None)

    def get_log_path(self, node: Node) -> Path:
        return self.run_directory / f"{node.name}.log"

    def find_pid(self, node: Node) -> int | None:
        """Returns the ID of the node's process if it is running."""
        try:
            pid = int((self.run_directory / f"{node.name}.pid").read_text())
            arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]
        except OSError:
            return None
        return pid if arguments == self.deployment.get_command(node) else None

    def start_daemons(self) -> None:
        for node in self.nodes:
            if self.find_pid(node) is not None:
                continue
            self.deployment.write_config(node)
            with self.get_log_path(node).open("a") as log:
                process = subprocess.Popen(self.deployment.get_command(node), stdout=log,
                                           stdin=subprocess.DEVNULL, stderr=log)
            (self.run_directory / f"{node.name}.pid").write_text(str(process.pid))

    def kill_daemon(self, node: Node) -> None:
        pid = self.find_pid(node)
        if pid is None:
            raise BenchmarkError(f"cannot kill {node.name}: it is not running")
        os.kill(pid, signal.SIGKILL)

    def run_client(self, *arguments: str) -> dict[str, Any]:
        report: dict[str, Any] = json.loads(
            run_command(*self.client_command, "--json", *arguments))
        return report

    def list_epochs(self) -> list[int]:
        return [chunk["epoch"] for name in self.load_volume_names
                for chunk in self.run_client("volume", "info", name)["chunks"]]

    def create_volumes(self) -> None:
        sizes = zip([*self.load_volume_names, self.history_volume_name],
                    [*LOAD_VOLUME_CHUNK_COUNTS, HISTORY_VOLUME_CHUNK_COUNT])
        for name, chunk_count in sizes:
            self.run_client("volume", "create", name, "--size", f"{chunk_count * CHUNK_GIB}GiB")
