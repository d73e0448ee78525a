#!/usr/bin/python3
"""Writes a stored cluster with the current build, for test_stored_formats.py.

Run it once for each new format version, and keep the earlier archives. It needs /dev/fuse.
"""

import argparse
import json
import os
import signal
import tempfile
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.command import run_cleat
from harness.mount import mount_volume
from harness.nbd_server import serve_nbd
from harness.stored_cluster import CLUSTER_FLAGS, generate_data, save_archive
from harness.volume_data import CHUNK_BYTES, KIB, MIB

# (seed, offset, length), where seed 0 is a discard. The third chunk is never written.
EARLY_OPERATIONS = [
    (1, 0, MIB), (2, 5 * MIB + 123, 10_000), (3, CHUNK_BYTES - 40 * KIB, 100 * KIB),
    (4, CHUNK_BYTES + 3001 * MIB, 16 * KIB), (0, 64 * KIB, 128 * KIB)]
# After a restart, so these change checkpointed blocks in a later epoch.
LATE_OPERATIONS = [(5, 1000, 5000), (6, 512 * KIB, 16 * KIB), (0, 300 * KIB + 7, 9000)]
# Directly before SIGKILL, so these are only in the logs.
LAST_OPERATIONS = [(7, 900 * KIB, 256 * KIB), (8, 2000, 777), (0, CHUNK_BYTES - 100, 4 * KIB)]
# The number of operations that each snapshot has.
SNAPSHOTS = {"early": len(EARLY_OPERATIONS), "late": len(EARLY_OPERATIONS + LATE_OPERATIONS)}
CLONES = {"clone": "late"}  # The snapshot of each.
FILES = {"empty": (1, 0), "small": (2, 100), "directory/nested/large": (3, 300 * KIB + 5)}


def apply_operations(handle: Any, operations: list[tuple[int, int, int]]) -> None:
    for seed, offset, length in operations:
        if seed == 0:
            handle.trim(length, offset)
        else:
            handle.pwrite(generate_data(seed, length), offset)


def write_files(cluster: Cluster) -> None:
    cluster.run("mkfs", cluster.create_volume("files"))
    with mount_volume(cluster.config, "files") as mount:
        (mount.path / "deleted").write_bytes(generate_data(9, 8 * KIB))
        for name, (seed, length) in FILES.items():
            (mount.path / name).parent.mkdir(parents=True, exist_ok=True)
            (mount.path / "new").write_bytes(generate_data(seed, length))
            (mount.path / "new").rename(mount.path / name)
        (mount.path / "deleted").unlink()


def restart_chunkservers(cluster: Cluster) -> None:
    """Also move them to an address that no other local cluster uses, as the metadata keeps it."""
    for node in cluster.list_nodes("chunkserver"):
        cluster.kill_node(node.name, signal.SIGTERM)
        node.config.write_text(node.config.read_text().replace(
            '\nlisten = "127.0.0.1:', '\nlisten = "127.0.77.1:'))
        cluster.start_node_and_wait_until_healthy(node.name)


def populate_cluster(cluster: Cluster, contents: Path) -> None:
    cluster.run("volume", "delete", cluster.create_volume("deleted"))
    cluster.run("credentials", "revoke", "--id", "00000000000000ab")
    write_files(cluster)
    cluster.create_volume("blocks", "20GiB")
    cluster.run("volume", "resize", "blocks", "--size", "30GiB")
    with serve_nbd(cluster.config, "blocks") as server:
        handle = server.connect()
        apply_operations(handle, EARLY_OPERATIONS)
        cluster.run("snapshot", "create", "blocks", "early")
        apply_operations(handle, LATE_OPERATIONS[:1])
        cluster.run("snapshot", "create", "blocks", "deleted")
        restart_chunkservers(cluster)
        apply_operations(handle, LATE_OPERATIONS[1:])
        cluster.run("snapshot", "create", "blocks", "late")
        cluster.run("snapshot", "delete", "blocks", "deleted")
        for clone, snapshot in CLONES.items():
            cluster.run("volume", "clone", f"blocks@{snapshot}", clone)
        cluster.run("snapshot", "export", "blocks@early", contents / "early.cleat")
        cluster.run("snapshot", "export", "blocks@late", contents / "late.cleat",
                    "--since", "early")
        cluster.run("volume", "verify", "blocks")
        cluster.run("metadata", "backup", contents / "metadata.backup")
        chunkservers = cluster.list_nodes("chunkserver")
        apply_operations(handle, LAST_OPERATIONS)
        for node in chunkservers:
            os.kill(node.pid, signal.SIGKILL)
    (contents / "manifest.json").write_text(json.dumps({
        "written_by": run_cleat("--version").stdout.strip(), "size_bytes": 3 * CHUNK_BYTES,
        "operations": EARLY_OPERATIONS + LATE_OPERATIONS + LAST_OPERATIONS, "files": FILES,
        "snapshots": SNAPSHOTS, "clones": CLONES}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive", type=Path, help="such as fixtures/cluster-format-1.tar.xz")
    archive = parser.parse_args().archive
    with tempfile.TemporaryDirectory(dir=os.environ.get("CLEAT_TEST_DIRECTORY")) as directory:
        cluster, contents = Cluster(Path(directory) / "cluster"), Path(directory) / "contents"
        contents.mkdir()
        cluster.start(*CLUSTER_FLAGS)
        try:
            populate_cluster(cluster, contents)
            save_archive(cluster, contents, archive)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
