"""The credentials and configuration files of a cluster whose nodes have addresses of their own."""

import json
from dataclasses import dataclass, field
from pathlib import Path

from harness.command import CLEAT, run_cleat, wait_until

ETCD = "etcd"
CONTROLLER = "controller"
CHUNKSERVER = "chunkserver"


@dataclass(frozen=True)
class Node:
    name: str  # ROLE-NUMBER, numbered from 1 within each role.
    host: str
    port: int
    peer_port: int = 0  # Only for etcd.
    bind_host: str = ""  # Only for etcd, which does not bind to a `host` that is a name.
    rack: str = ""  # By default, a chunkserver is a rack of its own.

    @property
    def role(self) -> str:
        return self.name.partition("-")[0]

    @property
    def address(self) -> str:
        return f"{self.host}:{self.port}"


@dataclass
class Deployment:
    """Settings are TOML lines, by role."""

    directory: Path
    data_directory: Path
    nodes: list[Node]
    settings: dict[str, list[str]] = field(default_factory=dict)
    # By chunkserver name, the data directories after the first.
    further_directories: dict[str, list[Path]] = field(default_factory=dict)

    @property
    def client_config(self) -> Path:
        return self.directory / "administrator" / "client.toml"

    def list_nodes(self, role: str) -> list[Node]:
        return [node for node in self.nodes if node.role == role]

    def get_data_directory(self, node: Node) -> Path:
        return self.data_directory / node.name

    def get_bundle(self, node: Node) -> Path:
        return self.directory / ("chunkservers" if node.role == CHUNKSERVER else "") / node.name

    def get_command(self, node: Node) -> list[str]:
        config = str(self.get_bundle(node) / "config")
        if node.role == ETCD:
            return ["etcd", "--config-file", config]
        return [str(CLEAT), node.role, "--config", config]

    def create_files(self) -> None:
        run_cleat("credentials", "create", "--dir", self.directory,
                  "--controllers", *(node.address for node in self.list_nodes(CONTROLLER)),
                  "--etcd", *(node.host for node in self.list_nodes(ETCD)),
                  "--chunkservers", *(node.name for node in self.list_nodes(CHUNKSERVER)))
        with self.client_config.open("a") as file:
            file.write("allow_unguarded_mounts = true\n")  # The guard would hook the whole host.
        for node in self.nodes:
            self.write_config(node)

    def write_config(self, node: Node, *extra_settings: str) -> None:
        if node.role == ETCD:
            lines = [json.dumps(self._build_etcd_config(node))]
        else:
            lines = [f"{key} = {json.dumps(value)}"
                     for key, value in self._build_daemon_config(node).items()]
            lines += [*self.settings.get(node.role, []), *extra_settings]
        (self.get_bundle(node) / "config").write_text("\n".join(lines) + "\n")

    def wait_for_all_chunkservers(self, timeout_s: float = 120) -> None:
        def count_live_nodes() -> int:
            result = run_cleat("status", "--json", "--config", self.client_config, check=False)
            return 0 if result.returncode else int(json.loads(result.stdout)["live_node_count"])

        wait_until(lambda: count_live_nodes() == len(self.list_nodes(CHUNKSERVER)),
                   "the chunkservers to register", timeout_s)

    def pin_cluster(self) -> None:
        """Add `cluster_id` to the administrator's configuration, as the deployment guide does."""
        status = json.loads(run_cleat("status", "--json", "--config", self.client_config).stdout)
        with self.client_config.open("a") as file:
            file.write(f'cluster_id = "{status["cluster_id"]}"\n')

    def _build_daemon_config(self, node: Node) -> dict[str, object]:
        config: dict[str, object] = {
            "version": 1, "name": node.name, "listen": node.address,
            "tls.authority": "authority.pem", "tls.certificate": "credential.pem"}
        if node.role == CONTROLLER:
            return config | {
                "etcd.addresses": [member.address for member in self.list_nodes(ETCD)],
                "etcd.tls.authority": "etcd-authority.pem",
                "etcd.tls.certificate": "etcd-credential.pem"}
        directory = self.get_data_directory(node)
        if further_directories := self.further_directories.get(node.name):
            config["data_directories"] = [str(path) for path in (directory, *further_directories)]
        else:
            config["data_directory"] = str(directory)
        return config | {
            "rack": node.rack or f"rack-of-{node.name}",
            "allow_volatile_storage": True,
            "controllers": [controller.address for controller in self.list_nodes(CONTROLLER)]}

    def _build_etcd_config(self, node: Node) -> dict[str, object]:
        def format_peer_url(member: Node) -> str:
            return f"https://{member.host}:{member.peer_port}"

        bind_host = node.bind_host or node.host
        credential = str(self.get_bundle(node) / "etcd-credential.pem")
        security = {"cert-file": credential, "key-file": credential, "client-cert-auth": True,
                    "trusted-ca-file": str(self.get_bundle(node) / "etcd-authority.pem")}
        return {
            "name": node.name, "data-dir": str(self.get_data_directory(node)),
            "listen-client-urls": f"https://{bind_host}:{node.port}",
            "advertise-client-urls": f"https://{node.address}",
            "listen-peer-urls": f"https://{bind_host}:{node.peer_port}",
            "initial-advertise-peer-urls": format_peer_url(node),
            "initial-cluster": ",".join(
                f"{member.name}={format_peer_url(member)}" for member in self.list_nodes(ETCD)),
            "enable-grpc-gateway": True, "pre-vote": True, "logger": "zap",
            "heartbeat-interval": 50, "election-timeout": 500,
            "client-transport-security": security, "peer-transport-security": security}
