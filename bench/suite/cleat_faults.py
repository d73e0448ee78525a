"""The faults under which the suite measures Cleat."""

import os
import re
import shutil
import signal
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path

from .cleat_cluster import CleatCluster, wait_for_phase
from .model import BenchmarkError
from .processes import finish_command, start_command


@contextmanager
def pause_processes(pids: Sequence[int]) -> Iterator[None]:
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def pause_node(cluster: CleatCluster, name: str) -> AbstractContextManager[None]:
    return pause_processes([cluster.list_chunkservers()[name]["pid"]])


@contextmanager
def kill_node(cluster: CleatCluster, name: str) -> Iterator[None]:
    cluster.stop_node(name, signal.SIGKILL)
    try:
        yield
    finally:
        cluster.start_node(name)


def replace_disk(cluster: CleatCluster, name: str) -> Path:
    """Restarts the node on an empty data directory, and returns that."""
    directory = Path(cluster.list_chunkservers()[name]["data_directory"])
    cluster.stop_node(name, signal.SIGTERM)
    shutil.rmtree(directory)
    cluster.query_json("node", "replace-disk", name)
    cluster.start_node(name)
    return directory


def restart_node(cluster: CleatCluster, name: str) -> None:
    cluster.stop_node(name, signal.SIGTERM)
    cluster.start_node(name)
    cluster.wait_until_healthy()


def set_latency(cluster: CleatCluster, name: str, key: str, latency: str) -> None:
    """Takes effect at the node's next start or SIGUSR2."""
    path = Path(cluster.get_node(name)["config"])
    text, count = re.subn(rf'\b{key} = ".*"', f'{key} = "{latency}"', path.read_text())
    if count != 1:
        raise BenchmarkError(f"{path} has {count} {key} keys; expected 1")
    path.write_text(text)


@contextmanager
def slow_down_disk(cluster: CleatCluster, name: str) -> Iterator[None]:
    nodes = cluster.list_chunkservers()
    path = Path(nodes.pop(name)["config"])
    original = path.read_text()
    set_latency(cluster, name, "disk_latency", "50ms")
    try:
        restart_node(cluster, name)
        # A restart hands a node's primaries over. This one gives the slow node primaries again.
        restart_node(cluster, min(nodes))
        yield
    finally:
        path.write_text(original)
        cluster.stop_node(name, signal.SIGKILL)
        cluster.start_node(name)


@contextmanager
def load_other_volume(cluster: CleatCluster, *bench_options: str,
                      is_prefilled: bool = False) -> Iterator[None]:
    names = cluster.create_volumes(1, 12, prefix="other")
    command = [*cluster.client_command, "bench", *names, "--overwrite", "--duration", "1d",
               *([] if is_prefilled else ["--no-prefill"]), *bench_options]
    with start_command(command) as process:
        wait_for_phase(process, "measure")
        yield
        if process.poll() is not None:
            finish_command(process, timeout_s=1)
    cluster.delete_volumes(names)
