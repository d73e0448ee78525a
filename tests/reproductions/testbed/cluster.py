"""A local cluster whose nodes a test can stop, reconfigure and run as its own children."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path
from typing import Any, Collection, Iterable, Sequence

import harness.cluster
from harness.command import CLEAT, Argument, run_cleat, wait_until
from testbed.processes import LoggedProcess, get_output, signal_processes
from testbed.timing import poll_until

# The sandbox mounts a private tmpfs here.
SCRATCH_DIRECTORY = Path("/dev/shm")
CHUNKSERVERS = ("chunkserver-1", "chunkserver-2", "chunkserver-3")
FIRST_GROUP_ID = 3000
group_ids: dict[str, int] = {}


def get_group_id(name: str) -> int:
    """Return the group by which packet filters recognize the sockets of a node or a client."""
    return group_ids.setdefault(name, FIRST_GROUP_ID + len(group_ids))


class Cluster(harness.cluster.Cluster):
    def __init__(self, parent_directory: Path = SCRATCH_DIRECTORY) -> None:
        self.root = Path(tempfile.mkdtemp(prefix="cleat-", dir=parent_directory))
        self.root.chmod(0o755)
        super().__init__(self.root / "cluster")
        # The nodes that run as children of the test. `cleat dev` takes them for stopped.
        self.child_nodes: dict[str, subprocess.Popen[bytes]] = {}

    def select_config(self) -> None:
        """Make this the cluster of each client and command that names no configuration."""
        os.environ["CLEAT_CONFIG"] = str(self.config)

    def query_json(self, *arguments: Argument) -> Any:
        """Return a command's report, which is empty if the command fails."""
        return json.loads(self.run(*arguments, "--json", check=False).stdout or "{}")

    def wait_for_field(self, key: str, *arguments: Argument) -> Any:
        """Repeat a command until a controller answers it, and return one field of its report."""
        def get_complete_report() -> dict[str, Any]:
            report = self.query_json(*arguments)
            return dict(report) if key in report else {}

        return wait_until(get_complete_report, f"`{key}` in the report of {arguments}")[key]

    def get_status_field(self, key: str) -> Any:
        return self.wait_for_field(key, "status")

    def get_status_text(self) -> str:
        return get_output(self.run("status", check=False))

    def get_leader(self) -> str:
        return wait_until(lambda: str(self.query_json("status", "--timeout", "1s")
                                      .get("controller_leader") or ""), "a leading controller")

    def is_healthy(self) -> bool:
        return bool(self.query_json("status").get("healthy"))

    def wait_until_healthy(self, timeout_s: float = 60) -> None:
        assert poll_until(self.is_healthy, timeout_s), (
            f"the cluster is not healthy after {timeout_s} s: {self.get_status_text()}")

    def create_volume(self, name: str = "db", size: str = "10GiB") -> str:
        return super().create_volume(name, size)

    def verify_volume(self, name: str = "db") -> None:
        self.run("volume", "verify", name)

    def try_verify(self) -> tuple[int, str]:
        """Return the exit status and the output of `volume verify db`."""
        result = self.run("volume", "verify", "db", check=False)
        return result.returncode, get_output(result)

    def list_chunks(self, volume: str = "db") -> list[dict[str, Any]]:
        return list(self.wait_for_field("chunks", "volume", "info", volume))

    def get_primary(self, volume: str = "db", chunk_index: int = 0) -> str:
        return super().get_primary(volume, chunk_index)

    def get_backups(self) -> list[str]:
        primary = self.get_primary()
        return [name for name in self.list_chunks()[0]["replicas"] if name != primary]

    def get_volume_id(self) -> int:
        return int(self.wait_for_field("volume_id", "volume", "info", "db"))

    def get_epoch(self) -> int:
        return int(self.list_chunks()[0]["epoch"])

    def get_node_states(self) -> dict[str, Any]:
        """Return the entries of `node list` by name."""
        return {node["name"]: node for node in self.wait_for_field("nodes", "node", "list")}

    def list_names(self, role: str | None = None) -> list[str]:
        return [node.name for node in self.list_nodes(role)]

    def get_pid(self, name: str) -> int:
        return self.child_nodes[name].pid if name in self.child_nodes else self.get_node(name).pid

    def get_port(self, name: str) -> int:
        return int(self.get_node(name).address.rpartition(":")[2])

    def get_data_directory(self, name: str) -> Path:
        return self.directory / name / "data"

    def read_log(self, name: str) -> str:
        return (self.directory / name / "log").read_text(errors="replace")

    def get_log_tail(self, name: str, line_count: int = 4) -> str:
        return " | ".join(line[:260] for line in self.read_log(name).splitlines()[-line_count:])

    def count_log_lines(self, text: str) -> int:
        """Count the lines of all chunkservers that contain `text`."""
        return sum(self.read_log(name).count(text) for name in self.list_names("chunkserver"))

    def stop_nodes(self, names: Collection[str], signal_number: int = signal.SIGTERM) -> None:
        """Signal those of `names` that run, all at once, and wait until they have exited."""
        def list_running_pids() -> list[int]:
            return [node.pid for node in self.list_nodes() if node.name in names and node.running]

        children = [self.child_nodes.pop(name) for name in names if name in self.child_nodes]
        if len(children) < len(names):
            signal_processes(list_running_pids(), signal_number)
        for child in children:
            child.send_signal(signal_number)
        assert poll_until(lambda: all(child.poll() is not None for child in children)
                          and (len(children) == len(names) or not list_running_pids()),
                          30, 0.01 if children else 0.1), f"{names} did not exit within 30 s"

    def stop_node(self, name: str) -> None:
        self.stop_nodes([name])

    def kill_nodes(self, names: Collection[str]) -> None:
        self.stop_nodes(names, signal.SIGKILL)

    def kill_node(self, name: str, signal_number: int = signal.SIGKILL) -> None:
        self.stop_nodes([name], signal_number)

    def try_start_node(self, name: str) -> bool:
        """Return whether the node became ready. A refusal is a correct answer to many faults."""
        result = run_cleat("dev", "start", "--dir", self.directory, name, check=False)
        print(result.stderr, end="")
        return result.returncode == 0

    def try_start_nodes(self, names: Iterable[str]) -> None:
        for name in names:
            self.try_start_node(name)

    def restart_nodes(self, names: Iterable[str] = CHUNKSERVERS) -> None:
        """Restart one node at a time."""
        for name in names:
            self.stop_node(name)
            self.try_start_node(name)
            self.wait_until_healthy()

    def restart_until_primary(self, name: str) -> None:
        """Restart each primary until `name` succeeds one. A node that was slow is passed over for
        30 s, and for 60 s after a relapse."""
        def replace_other_primary() -> bool:
            if (primary := self.get_primary()) != name:
                self.restart_nodes([primary])
            return primary == name

        assert poll_until(replace_other_primary, 90), (
            f"{name} did not become the primary: {self.get_status_text()}")

    def start_child_node(self, name: str, launcher: Sequence[Argument] = (),
                         program: Argument = CLEAT) -> None:
        """Start a node in the group `get_group_id(name)`, and do not wait for it."""
        role, directory = name.partition("-")[0], self.directory / name
        command: list[Argument] = (
            ["etcd", "--config-file", directory / "config.yaml"] if role == "etcd"
            else [program, role, "--config", directory / "config.toml"])
        self.child_nodes[name] = LoggedProcess([*launcher, *command], directory / "log",
                                               cwd=directory, group=get_group_id(name))

    def restart_as_children(self, names: Iterable[str] = CHUNKSERVERS,
                            options: dict[str, object] | None = None) -> None:
        for name in names:
            self.stop_node(name)
            for key, value in (options or {}).items():
                self.set_node_option(name, key, value)
            self.start_child_node(name)
        self.wait_until_healthy()

    def wait_for_second_boot(self, name_prefix: str = "") -> None:
        assert poll_until(lambda: all(
            (node["state"], node["boot_count"]) == ("up", 2)
            for name, node in self.get_node_states().items() if name.startswith(name_prefix)))

    def set_node_option(self, name: str, key: str, value: object) -> None:
        path = self.directory / name / "config.toml"
        lines = [line for line in path.read_text().splitlines() if not line.startswith(f"{key} =")]
        path.write_text("\n".join([*lines, f"{key} = {json.dumps(value)}", ""]))

    def add_chunkserver(self, rack: str = "") -> str:
        if rack:
            return super().add_chunkserver(rack)
        return str(self.get_report("dev", "add", "--dir", self.directory)["name"])

    def configure_chunkserver(self, name: str, rack: str, address: str) -> None:
        """Prepare a chunkserver that `cleat dev` does not manage, for `start_child_node`."""
        directory = self.directory / name
        self.run("credentials", "issue", "--dir", self.directory / "credentials",
                 "--role", "chunkserver", "--name", name, "--output", directory)
        shutil.copy(self.directory / CHUNKSERVERS[0] / "config.toml", directory)
        options = {"name": name, "rack": rack, "listen": address, "metrics.listen": "off"}
        for key, value in options.items():
            self.set_node_option(name, key, value)

    def wipe_node(self, name: str) -> None:
        """Empty the data directory of a stopped chunkserver."""
        shutil.rmtree(self.get_data_directory(name))
        self.get_data_directory(name).mkdir(mode=0o700)

    def replace_disk(self, name: str) -> None:
        self.wipe_node(name)
        self.allow_new_disk(name)

    def spawn_process(self, *command: Argument, **options: Any) -> LoggedProcess:
        descriptor, log_path = tempfile.mkstemp(".log", f"{Path(str(command[0])).name}-", self.root)
        os.close(descriptor)
        return LoggedProcess(command, Path(log_path), **options)


def start_cluster(*flags: Argument) -> Cluster:
    """Start a cluster with these flags of `cleat dev up`, and select its configuration."""
    cluster = Cluster()
    cluster.select_config()
    cluster.start(*flags)
    cluster.config.write_text(cluster.config.read_text() + "polling = false\n")
    return cluster
