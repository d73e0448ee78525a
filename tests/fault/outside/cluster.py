"""The processes of a cluster, and what its administrator can see."""

import json
import os
import signal
import subprocess
import threading
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness.command import Argument, run_cleat, wait_until
from outside.clocks import FalseClock
from outside.deployment import ETCD, Deployment
from outside.load import list_child_process_ids
from outside.network import Network
from outside.volatile_disk import VolatileDisk

EXIT_TIMEOUT_S = 60


@dataclass(frozen=True)
class Chunk:
    volume: str
    index: int
    epoch: int
    primary: str  # Empty if it has none.
    replicas: tuple[str, ...]
    in_sync: tuple[str, ...]

    @property
    def backups(self) -> list[str]:
        return [name for name in self.replicas if name != self.primary]


class Cluster:
    def __init__(self, deployment: Deployment, network: Network, log_directory: Path) -> None:
        self.deployment = deployment
        self.network = network
        self.log_directory = log_directory
        self.nodes = {node.name: node for node in deployment.nodes}
        # etcd is a Go program, which reads the clock without libc.
        self.clocks = {node.name: FalseClock(log_directory / f"{node.name}.clock")
                       for node in deployment.nodes if node.role != ETCD}
        self.volatile_disks: dict[str, VolatileDisk] = {}
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    def list_names(self, role: str) -> list[str]:
        return [node.name for node in self.deployment.list_nodes(role)]

    def get_data_directory(self, name: str) -> Path:
        return self.deployment.get_data_directory(self.nodes[name])

    def start_node(self, name: str) -> None:
        assert name not in self._processes, f"{name} is running"
        command = self.deployment.get_command(self.nodes[name])
        environment = self.clocks[name].environment if name in self.clocks else {}
        with (self.log_directory / f"{name}.log").open("ab") as log:
            self._processes[name] = subprocess.Popen(
                [*self.network.get_command_prefix(name), *command], stdin=subprocess.DEVNULL,
                stdout=log, stderr=log, env=os.environ | environment)

    def count_ready_processes(self, name: str) -> int:
        """Of a chunkserver, these are the processes that have registered."""
        return (self.log_directory / f"{name}.log").read_bytes().count(b" info ready\n")

    def get_process_id(self, name: str) -> int:
        return self._processes[name].pid

    def signal_node(self, name: str, signal_number: signal.Signals) -> None:
        self._processes[name].send_signal(signal_number)

    def stop_nodes(self, names: list[str], signal_number: signal.Signals) -> None:
        self.check_processes()
        for name in names:
            self.signal_node(name, signal_number)
        self._wait_for_exits(names, signal_number)

    def cut_power(self, names: list[str]) -> None:
        """All disks stop before any process, so none of them sees a failed request."""
        self.check_processes()
        for name in names:
            self.volatile_disks[name].cut_power()
        for name in names:
            for process_id in list_child_process_ids(self.get_process_id(name)):
                os.kill(process_id, signal.SIGKILL)  # Or the watcher would report the exit.
            self.signal_node(name, signal.SIGKILL)
        for name in names:
            self.volatile_disks[name].fail_requests()
        self._wait_for_exits(names, signal.SIGKILL)
        for name in names:
            self.volatile_disks[name].remount()

    def _wait_for_exits(self, names: list[str], signal_number: signal.Signals) -> None:
        for name in names:
            status = self._processes[name].wait(EXIT_TIMEOUT_S)
            del self._processes[name]
            assert status in (0, -signal_number), f"{name} exited with status {status}"

    def wait_for_error_exit(self, name: str) -> None:
        status = self._processes[name].wait(EXIT_TIMEOUT_S)
        del self._processes[name]
        assert status > 0, f"{name} exited with status {status}; expected an error"

    def check_processes(self) -> None:
        for name, process in self._processes.items():
            assert process.poll() is None, f"{name} exited by itself with status {process.poll()}"

    def close(self) -> None:
        for process in self._processes.values():
            process.kill()
            process.wait()

    def start(self) -> None:
        for name in self.nodes:
            self.start_node(name)
        self.deployment.wait_for_all_chunkservers()
        self.deployment.pin_cluster()

    def run_command(self, *arguments: Argument,
                    check: bool = True) -> subprocess.CompletedProcess[str]:
        return run_cleat(*arguments, "--config", self.deployment.client_config, check=check)

    def query(self, *arguments: Argument) -> Any:
        """Return the command's report, or an empty one if it failed."""
        result = self.run_command(*arguments, "--json", check=False)
        return json.loads(result.stdout) if result.returncode == 0 else {}

    def get_status(self) -> Any:
        self.check_processes()
        return self.query("status")

    def list_chunks(self, *volumes: str) -> list[Chunk]:
        """Omits a volume for which no controller answered."""
        return [Chunk(volume, chunk["index"], chunk["epoch"], chunk["primary"] or "",
                      tuple(chunk["replicas"]), tuple(chunk["in_sync"]))
                for volume in volumes
                for chunk in self.query("volume", "info", volume).get("chunks", [])]

    def wait_until_healthy(self) -> None:
        try:
            wait_until(lambda: bool(self.get_status().get("healthy")), "the cluster to be healthy")
        except AssertionError as error:
            raise AssertionError(f"{error}; its status is {self.query('status')}") from error


class GrantObserver:
    """Samples the primaries that the controllers report, to find an epoch that has two."""

    def __init__(self, cluster: Cluster, volumes: list[str]) -> None:
        self._primaries: dict[tuple[str, int, int], set[str]] = defaultdict(set)
        self._stopping = threading.Event()
        self._thread = threading.Thread(target=self._sample, args=(cluster, volumes), daemon=True)
        self._thread.start()

    def stop_and_check(self) -> int:
        """Return the number of epochs that were seen."""
        self._stopping.set()
        self._thread.join()
        for (volume, index, epoch), names in self._primaries.items():
            assert len(names) == 1, f"epoch {epoch} of chunk {volume}/{index} had primaries {names}"
        return len(self._primaries)

    def _sample(self, cluster: Cluster, volumes: list[str]) -> None:
        while not self._stopping.wait(0.5):
            for chunk in cluster.list_chunks(*volumes):
                if chunk.primary:
                    self._primaries[chunk.volume, chunk.index, chunk.epoch].add(chunk.primary)
