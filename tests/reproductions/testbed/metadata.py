"""Backups of the metadata, and the loss of etcd."""

import re
import shutil
import subprocess
from pathlib import Path
from typing import Sequence

from harness.command import Argument, run_program
from testbed.cluster import Cluster
from testbed.timing import poll_until

FORCED_RECOVERY_COMMAND = "volume force-recover db --accept-data-loss --merge-only"


def back_up_metadata(cluster: Cluster, file_name: str = "metadata.backup") -> Path:
    path = cluster.root / file_name
    cluster.run("metadata", "backup", path, "--overwrite")
    return path


def restore_metadata(cluster: Cluster, path: Path, *flags: str, node_names: Sequence[str] = (),
                     check: bool = True) -> subprocess.CompletedProcess[str]:
    """Without `node_names`, list every chunkserver."""
    nodes_flag = "--nodes=" + ",".join(node_names) if node_names else cluster.get_nodes_flag()
    return cluster.run("metadata", "restore", path, nodes_flag, *flags, check=check)


def make_lost_controllers_flag(cluster: Cluster, names: Sequence[str]) -> str:
    return "--lost-controllers=" + ",".join(cluster.get_node(name).address for name in names)


def abandon_lost_member(cluster: Cluster) -> None:
    """Force the recovery of the restored volume "db" once the status gives that command."""
    assert poll_until(lambda: FORCED_RECOVERY_COMMAND in cluster.get_status_text()), (
        cluster.get_status_text())
    cluster.run(*FORCED_RECOVERY_COMMAND.split())


def replace_etcd(cluster: Cluster) -> None:
    """Replace etcd with an empty cluster at the same addresses, as the runbook does."""
    members = cluster.list_names("etcd")
    cluster.kill_nodes(members)
    for name in members:
        shutil.rmtree(cluster.get_data_directory(name))
    cluster.try_start_nodes(members)
    cluster.get_leader()


def read_etcd_options(cluster: Cluster, name: str) -> dict[str, str]:
    text = (cluster.directory / name / "config.yaml").read_text()
    return dict(re.findall(r"^([a-z-]+): (.+)$", text, re.MULTILINE))


def run_etcdctl(cluster: Cluster, name: str, *arguments: Argument) -> str:
    """Send a command to the member `name`, and return its output."""
    url, directory = read_etcd_options(cluster, name)["advertise-client-urls"], cluster.directory
    credential = directory / name / "etcd-credential.pem"
    tls_flags: list[Argument] = ["--cacert", directory / name / "etcd-authority.pem",
                                 "--cert", credential, "--key", credential]
    return run_program("etcdctl", "--endpoints", url, "--dial-timeout", "60s", "--command-timeout",
                       "60s", *(tls_flags if url.startswith("https") else []), *arguments).stdout


def snapshot_etcd(cluster: Cluster) -> dict[str, Path]:
    """Return, for each member, a data directory that is restored from a snapshot taken now."""
    snapshot_path = cluster.root / "etcd.snapshot"
    run_etcdctl(cluster, "etcd-1", "snapshot", "save", snapshot_path)
    copy_paths = {name: cluster.root / f"copy-of-{name}" for name in cluster.list_names("etcd")}
    for name, path in copy_paths.items():
        options = read_etcd_options(cluster, name)
        run_program("etcdctl", "snapshot", "restore", snapshot_path, "--name", name,
                    "--data-dir", path, "--initial-cluster", options["initial-cluster"],
                    "--initial-advertise-peer-urls", options["initial-advertise-peer-urls"])
    return copy_paths
