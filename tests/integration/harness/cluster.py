"""A local cluster, driven through `cleat dev`."""

import dataclasses
import os
import signal
import subprocess
from pathlib import Path
from typing import Any

from harness.command import Argument, get_error, get_report, pause_processes, run_cleat, wait_until

# Small, so that tests start quickly and wrap the log. A test's own flags override them.
DEFAULT_FLAGS = {"--log-size": "64MiB"}
LOG_TAIL_LINE_COUNT = 25


@dataclasses.dataclass(frozen=True)
class Node:
    """One entry of `cleat dev status --json`."""

    name: str
    role: str
    pid: int
    rack: str
    data_directory: Path
    running: bool
    address: str
    metrics_address: str
    config: Path
    log: Path


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.config = directory / "client.toml"

    def start(self, *flags: Argument) -> None:
        """Create the cluster, or start its stopped nodes."""
        is_new = not self.config.exists()
        defaults = [word for flag, value in DEFAULT_FLAGS.items() if is_new and flag not in flags
                    for word in (flag, value)]
        if is_new:
            defaults.append("--polling=false")  # Tests share the cores.
        run_cleat("dev", "up", "--dir", self.directory, *defaults, *flags)

    def stop(self) -> None:
        run_cleat("dev", "down", "--dir", self.directory)

    def run(self, *arguments: Argument, check: bool = True) -> subprocess.CompletedProcess[str]:
        return run_cleat("--config", self.config, *arguments, check=check)

    def get_report(self, *arguments: Argument) -> Any:
        return get_report("--config", self.config, *arguments)

    def get_error(self, *arguments: Argument) -> str:
        return get_error("--config", self.config, *arguments)

    def list_nodes(self, role: str | None = None) -> list[Node]:
        entries = get_report("dev", "status", "--dir", self.directory)["nodes"]
        for entry in entries:
            entry.update({key: Path(entry[key]) for key in ("data_directory", "config", "log")})
        return [Node(**entry) for entry in entries if role in (None, entry["role"])]

    def get_nodes_flag(self) -> str:
        """The list of all chunkservers, for `cleat metadata restore`."""
        return "--nodes=" + ",".join(node.name for node in self.list_nodes("chunkserver"))

    def get_node(self, name: str) -> Node:
        return next(node for node in self.list_nodes() if node.name == name)

    def signal_node(self, name: str, signal_number: int) -> None:
        node = self.get_node(name)
        assert node.running, f"{name} is not running"
        if signal_number == signal.SIGSTOP:
            pause_processes(node.pid)
        else:
            os.kill(node.pid, signal_number)

    def kill_node(self, name: str, signal_number: int = signal.SIGKILL) -> None:
        """Signal a node and wait until it has exited."""
        self.signal_node(name, signal_number)
        wait_until(lambda: not self.get_node(name).running, f"{name} to exit")

    def kill_all_nodes(self) -> None:
        for node in self.list_nodes():
            if node.running:
                os.kill(node.pid, signal.SIGKILL)
        wait_until(lambda: not any(node.running for node in self.list_nodes()), "nodes to exit")

    def start_node(self, name: str) -> None:
        run_cleat("dev", "start", "--dir", self.directory, name)

    def start_node_and_wait_until_healthy(self, name: str) -> None:
        """Until the new process has registered, the status may describe its predecessor."""
        log = self.get_node(name).log
        ready_count = log.read_text().count("info ready")
        self.start_node(name)
        wait_until(lambda: log.read_text().count("info ready") > ready_count, f"{name} to be ready")
        self.wait_until_healthy()

    def allow_new_disk(self, name: str) -> None:
        self.run("node", "replace-disk", name)

    def wait_until_refused(self, name: str) -> None:
        wait_until(lambda: f"`cleat node replace-disk {name}` if this" in self.run("status").stdout,
                   f"the refusal of the data directory of {name}")

    def add_chunkserver(self, rack: str) -> str:
        """Start a new chunkserver and return its name."""
        return str(get_report("dev", "add", "--dir", self.directory, "--rack", rack)["name"])

    def create_volume(self, name: str, size: str = "10GiB") -> str:
        self.run("volume", "create", name, "--size", size)
        return name

    def list_chunks(self, volume: str) -> list[dict[str, Any]]:
        return list(self.get_report("volume", "info", volume)["chunks"])

    def get_primary(self, volume: str, chunk_index: int = 0) -> str:
        return wait_until(lambda: str(self.list_chunks(volume)[chunk_index]["primary"] or ""),
                          f"a primary for chunk {chunk_index} of {volume}")

    def wait_until_healthy(self) -> None:
        """Wait for healthy chunks. A controller or an etcd member may be down."""
        wait_until(lambda: '"healthy": true' in self.run("status", "--json", check=False).stdout,
                   "a healthy cluster")

    def format_log_tails(self) -> str:
        """Return the last lines of every log but etcd's."""
        return "\n".join(
            f"{log.parent.name}: {line}" for log in sorted(self.directory.glob("c*/log"))
            for line in log.read_text(errors="replace").splitlines()[-LOG_TAIL_LINE_COUNT:])

    def list_failed_checks(self) -> list[str]:
        """Return the log lines that report a broken invariant."""
        return [f"{log}: {line}" for log in self.directory.glob("c*/log")
                for line in log.read_text(errors="replace").splitlines()
                if "invariant violated" in line]
