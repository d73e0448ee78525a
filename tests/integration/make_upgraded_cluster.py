#!/usr/bin/python3
"""Writes a stored cluster with merged logs, a floor and two disks, for test_stored_formats.py.

It upgrades the cluster of format 1 with the current build. Keep the earlier archives.
"""

import argparse
import json
import os
import signal
import tempfile
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.command import get_report, run_cleat, wait_until
from harness.nbd_server import serve_nbd
from harness.stored_cluster import (CLUSTER_FLAGS, get_archive, list_data_directories,
                                    replace_stored_state, save_archive, write_metadata)
from harness.volume_data import CHUNK_BYTES, KIB, MIB
from make_stored_cluster import apply_operations, restart_chunkservers

CHUNK_COUNT = 6
# The new chunks are on the second disks.
NEW_CHUNK_OPERATIONS = [(10 + index, index * CHUNK_BYTES + 77, 40 * KIB)
                        for index in range(3, CHUNK_COUNT)]
# While chunkserver-3 is down. They exceed the log, so it must copy blocks.
MISSED_OPERATIONS = [(20 + index, (16 + 2 * index % 12) * MIB, 2 * MIB) for index in range(16)]
# While chunkserver-2 is down, so these are above the floor of chunkserver-3.
PARTIAL_OPERATIONS = [(40, 17 * MIB + 5, 9000), (0, 20 * MIB, 64 * KIB), (41, 3000, 100)]


def create_floor(cluster: Cluster, handle: Any) -> None:
    """Leave chunkserver-1 running beside a partial replica of chunk 0 on chunkserver-3."""
    lagging = cluster.get_node("chunkserver-3")
    cluster.kill_node(lagging.name)
    apply_operations(handle, MISSED_OPERATIONS)
    cluster.kill_node("chunkserver-2")
    lagging.config.write_text('injection.disk_latency = "50ms"\n' + "".join(
        line for line in lagging.config.read_text().splitlines(keepends=True)
        if not line.startswith("injection.disk_latency")))
    cluster.start_node(lagging.name)
    apply_operations(handle, PARTIAL_OPERATIONS)


def populate_cluster(cluster: Cluster, contents: Path) -> None:
    replace_stored_state(cluster, get_archive(1), contents)
    write_metadata(cluster, json.loads((contents / "etcd.json").read_text()))
    cluster.start()
    restart_chunkservers(cluster)
    wait_until(lambda: "is incomplete" not in cluster.run("status").stdout, "the upgrade to end")
    cluster.run("volume", "resize", "blocks", "--size", f"{10 * CHUNK_COUNT}GiB")
    with serve_nbd(cluster.config, "blocks") as server:
        handle = server.connect()
        apply_operations(handle, NEW_CHUNK_OPERATIONS)
        cluster.wait_until_healthy()
        cluster.run("metadata", "backup", contents / "metadata.backup", "--overwrite")
        running_pids = [cluster.get_node("chunkserver-1").pid]
        create_floor(cluster, handle)
        for pid in [cluster.get_node("chunkserver-3").pid] + running_pids:
            os.kill(pid, signal.SIGKILL)
    first, second = (get_report("inspect", directory)["replicas"]
                     for directory in list_data_directories(cluster.get_node("chunkserver-3")))
    assert any(replica["floor_seq"] > 0 for replica in first), "the copy ended too soon"
    assert second, "the second disk has no replica"
    manifest = json.loads((contents / "manifest.json").read_text())
    manifest["operations"] += NEW_CHUNK_OPERATIONS + MISSED_OPERATIONS + PARTIAL_OPERATIONS
    (contents / "manifest.json").write_text(json.dumps(manifest | {
        "written_by": run_cleat("--version").stdout.strip(),
        "size_bytes": CHUNK_COUNT * CHUNK_BYTES}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive", type=Path, help="such as fixtures/cluster-format-3.tar.xz")
    archive = parser.parse_args().archive
    with tempfile.TemporaryDirectory(dir=os.environ.get("CLEAT_TEST_DIRECTORY")) as directory:
        cluster, contents = Cluster(Path(directory) / "cluster"), Path(directory) / "contents"
        contents.mkdir()
        cluster.start(*CLUSTER_FLAGS, "--disks", 2)
        try:
            populate_cluster(cluster, contents)
            save_archive(cluster, contents, archive)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
