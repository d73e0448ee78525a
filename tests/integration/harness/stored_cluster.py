"""Saves a small cluster's stored state to an archive, and starts a cluster from such an archive.

An archive holds each chunkserver's data directory, etcd's keys, a metadata backup, and a manifest
of the operations that produced the data. Archives are permanent: never change how one is read.
"""

import base64
import json
import shutil
import signal
from pathlib import Path
from typing import Any

from harness.cluster import Cluster, Node
from harness.command import run_program, wait_until
from harness.prometheus import get_page

CLUSTER_FLAGS = ("--plaintext", "--controllers", "1", "--log-size", "16MiB",
                 "--lease-duration", "2s")
SECTOR_BYTES = 512


def generate_data(seed: int, length: int) -> bytes:
    """Return bytes that compress well, and differ for each seed and each sector."""
    sectors = ((f"{seed}:{index}," * SECTOR_BYTES)[:SECTOR_BYTES]
               for index in range(length // SECTOR_BYTES + 1))
    return "".join(sectors)[:length].encode()


def encode_key(key: str) -> str:
    return base64.b64encode(key.encode()).decode()


def call_etcd(cluster: Cluster, method: str, request: dict[str, str]) -> Any:
    address = cluster.get_node("etcd-1").address

    def get_response() -> Any:
        status, text = get_page(address, f"/v3/kv/{method}", "POST", json.dumps(request))
        return status == 200 and json.loads(text)

    return wait_until(get_response, f"etcd to answer {method}")


def read_metadata(cluster: Cluster) -> dict[str, str]:
    """Return the keys and their base64 values, without the leader's key, which is ephemeral."""
    response = call_etcd(cluster, "range",
                         {"key": encode_key("/cleat/"), "range_end": encode_key("/cleat0")})
    entries = {base64.b64decode(entry["key"]).decode(): entry["value"] for entry in response["kvs"]}
    return {key: value for key, value in entries.items() if key != "/cleat/leader"}


def write_metadata(cluster: Cluster, entries: dict[str, str]) -> None:
    for key, value in entries.items():
        call_etcd(cluster, "put", {"key": encode_key(key), "value": value})


def list_data_directories(node: Node) -> list[Path]:
    return sorted(node.data_directory.parent.glob("data*"))


def get_stored_name(node: Node, directory: Path) -> str:
    return node.name + directory.name.removeprefix("data")


def save_archive(cluster: Cluster, contents: Path, archive: Path) -> None:
    """Add the state of `cluster`, whose chunkservers have exited, to `contents` and archive it."""
    cluster.kill_node("controller-1", signal.SIGTERM)
    (contents / "etcd.json").write_text(json.dumps(read_metadata(cluster), indent=1))
    for node in cluster.list_nodes("chunkserver"):
        for directory in list_data_directories(node):
            run_program("cp", "-r", "--sparse=always", directory,
                        contents / get_stored_name(node, directory))
    run_program("tar", "--create", "--sparse", "--xz", "--sort=name", "--owner=0", "--group=0",
                "--numeric-owner", "--file", archive, "--directory", contents, ".")


def get_archive(version: int | str) -> Path:
    return Path(__file__).parents[1] / "fixtures" / f"cluster-format-{version}.tar.xz"


def extract_archive(archive: Path, contents: Path) -> None:
    run_program("tar", "--extract", "--no-same-owner", "--file", archive, "--directory", contents)


def replace_stored_state(cluster: Cluster, archive: Path, contents: Path) -> None:
    """Leave `cluster` with the archive's data directories, and only an empty etcd running."""
    extract_archive(archive, contents)
    cluster.kill_all_nodes()
    for node in cluster.list_nodes():
        for directory in list_data_directories(node):
            shutil.rmtree(directory)
            if (stored := contents / get_stored_name(node, directory)).exists():
                stored.rename(directory)
            elif node.role == "chunkserver":
                directory.mkdir()
        if node.role == "etcd":
            cluster.start_node(node.name)
