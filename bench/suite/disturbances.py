"""The conditions under which bench/tail.py measures the database mix."""

import os
import re
import signal
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from dataclasses import dataclass
from functools import partial

from . import node_changes
from .cleat_cluster import CleatCluster
from .cleat_faults import load_other_volume, pause_processes, set_latency
from .cleat_load import format_stream
from .model import Stream
from .node_changes import run_change
from .processes import run_command, start_command
from .targets import KIB

# T11 applies from this long after a machine has become slow.
DETECTION_TIME_S = 5
# For 8 s after a bulk load such as the prefill, the controller ignores a node's short delays.
SHORT_DELAY_WARMUP_S = 6


@dataclass(frozen=True)
class Disturbance:
    """Both functions take the cluster, and the name of the busiest commit log's primary."""

    # The context is entered under load, and exited after the measurement.
    start: Callable[[CleatCluster, str], AbstractContextManager[object]]
    # The first `settle_s` after the start are reported separately.
    settle_s: float = 0
    # Runs before the measured load.
    prepare: Callable[[CleatCluster, str], None] = lambda cluster, name: None
    warmup_s: float = 1


@contextmanager
def inject_latency(cluster: CleatCluster, name: str, key: str, latency_ms: int) -> Iterator[None]:
    set_latency(cluster, name, key, f"{latency_ms}ms")
    os.kill(cluster.get_node(name)["pid"], signal.SIGUSR2)
    yield


@contextmanager
def drop_packets(cluster: CleatCluster, name: str, loss_percent: int) -> Iterator[None]:
    """Affects both directions of the node's connections. Needs a private network namespace."""
    owner = f"pid={cluster.get_node(name)['pid']},"
    sockets = run_command("ss", "--tcp", "--all", "--numeric", "--processes").splitlines()
    ports = ",".join({re.findall(r":(\d+) ", line)[0] for line in sockets if owner in line})
    rules = "".join(f"tcp {field} {{ {ports} }} numgen random mod 100 < {loss_percent} drop; "
                    for field in ("sport", "dport"))
    chain = f"chain input {{ type filter hook input priority 0; {rules}}}"
    run_command("nft", f"table inet loss {{ {chain}; }}")
    try:
        yield
    finally:
        run_command("nft", "delete table inet loss")


@contextmanager
def compete_for_cpu(cluster: CleatCluster, name: str, competitor_count: int) -> Iterator[None]:
    """Confines the node to one core, which it shares with `competitor_count` busy processes."""
    core = max(os.sched_getaffinity(0))
    run_command("taskset", "--all-tasks", "--pid", "--cpu-list", core,
                cluster.get_node(name)["pid"])
    with ExitStack() as competitors:
        for _ in range(competitor_count):
            competitors.enter_context(
                start_command(["taskset", "--cpu-list", core, "sh", "-c", "while :; do :; done"]))
        yield


@contextmanager
def pause_periodically(cluster: CleatCluster, name: str, pause_s: float,
                       period_s: float) -> Iterator[None]:
    pid, is_stopped = cluster.get_node(name)["pid"], threading.Event()

    def repeat_pauses() -> None:
        while not is_stopped.wait(period_s - pause_s):
            with pause_processes([pid]):
                time.sleep(pause_s)

    thread = threading.Thread(target=repeat_pauses)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()


@contextmanager
def flood_with_reads(cluster: CleatCluster, name: str) -> Iterator[None]:
    """The streams of the `flood` preset, as reads."""
    path = cluster.config_path.with_name("read_flood.toml")
    streams = [Stream("page", "read", 16 * KIB, depth=256),
               Stream("bulk", "read", 1024 * KIB, depth=16)]
    path.write_text("".join(map(format_stream, streams)))
    with load_other_volume(cluster, "--workload", str(path), "--working-set", "256MiB",
                           is_prefilled=True):
        yield


DISTURBANCES = {
    "none": Disturbance(lambda cluster, name: nullcontext()),
    **{f"{device}-{latency_ms}ms": Disturbance(
        partial(inject_latency, key=f"{device}_latency", latency_ms=latency_ms), DETECTION_TIME_S,
        warmup_s=SHORT_DELAY_WARMUP_S if device == "network" else 1)
       for device, latency_ms in (("disk", 2), ("disk", 20), ("disk", 200), ("network", 2),
                                  ("network", 50))},
    "loss": Disturbance(partial(drop_packets, loss_percent=2), DETECTION_TIME_S),
    "cpu": Disturbance(partial(compete_for_cpu, competitor_count=2), DETECTION_TIME_S,
                       warmup_s=SHORT_DELAY_WARMUP_S),
    # As under a CPU quota that is exhausted in each period.
    "pauses": Disturbance(partial(pause_periodically, pause_s=0.02, period_s=0.1),
                          DETECTION_TIME_S, warmup_s=SHORT_DELAY_WARMUP_S),
    "kill": Disturbance(partial(run_change, node_changes.kill_process)),
    "pause": Disturbance(partial(run_change, node_changes.pause_process)),
    "stop": Disturbance(partial(run_change, node_changes.terminate_process)),
    "rejoin": Disturbance(partial(run_change, node_changes.rejoin_node),
                          prepare=node_changes.kill_process),
    "rebuild": Disturbance(partial(run_change, node_changes.rebuild_replicas),
                           prepare=node_changes.kill_process),
    "drain": Disturbance(partial(run_change, node_changes.drain_node)),
    "added_node": Disturbance(partial(run_change, node_changes.add_node)),
    "rolling_restart": Disturbance(partial(run_change, node_changes.restart_all_nodes)),
    "flood": Disturbance(lambda cluster, name: load_other_volume(cluster, "--workload", "flood")),
    "read_flood": Disturbance(flood_with_reads),
}
