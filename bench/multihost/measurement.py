"""One storage machine's part of a measurement. All machines begin at the same Unix time."""

import json
import os
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness.command import BUILD_DIRECTORY
from outside.deployment import CHUNKSERVER
from suite.cleat_cluster import wait_for_phase
from suite.processes import (finish_command, format_arguments, read_cpu_seconds,
                             read_max_resident_mib, run_command, start_command)

from .fleet import HISTORY_VOLUME_CHUNK_COUNT, Machine

HISTORY = BUILD_DIRECTORY / "bin" / "cleat_history"
RELAY = BUILD_DIRECTORY / "bin" / "cleat-relay"
RELAY_PORT = 7002
MAX_RELAY_PEER_COUNT = 16
WARMUP_S = 3  # The same as cleat-relay's.
HISTORY_RATE = 20
FINISH_TIMEOUT_S = 180
WORKLOAD = """
processes = 1
working_set = "512MiB"
prefill = false
volume_skew = 1.0
chunk_skew = 0.8
block_skew = 0.8

[[stream]]
name = "page"
size = "16KiB"

[[stream]]
name = "check"
operation = "read"
size = "16KiB"
share = 0.05
"""

Result = dict[str, Any]


@dataclass
class Schedule:
    start_time: int
    duration_s: int
    rate: int  # Writes per second of this machine's client.


def read_busy_seconds() -> float:
    """CPU time of the whole machine, other than idle, I/O wait and steal time."""
    user, nice, system, _, _, irq, softirq = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK")


def measure_cpu(schedule: Schedule, server_pid: int | None) -> Result:
    """Sleeps until the middle of the measured time, and returns the cores in use before it."""
    pids = [] if server_pid is None else [server_pid]
    time.sleep(max(0, schedule.start_time + WARMUP_S - time.time()))
    interval_s = schedule.duration_s / 2
    busy_s, server_s = read_busy_seconds(), read_cpu_seconds(pids)
    time.sleep(interval_s)
    result = {"machine_cores": (read_busy_seconds() - busy_s) / interval_s}
    if server_pid is not None and Path(f"/proc/{server_pid}/fd/0").exists():
        result |= {"server_cores": (read_cpu_seconds(pids) - server_s) / interval_s,
                   "server_mib": read_max_resident_mib(pids),
                   "server_descriptors": len(os.listdir(f"/proc/{server_pid}/fd"))}
    return result


def measure_roofline(machine: Machine, schedule: Schedule) -> Result:
    hosts = [node.host for node in machine.deployment.list_nodes(CHUNKSERVER)]
    index = hosts.index(machine.host)
    peers = (hosts[index + 1:] + hosts[:index])[:MAX_RELAY_PEER_COUNT]
    with start_command([
            RELAY, "--listen", f"{machine.host}:{RELAY_PORT}",
            "--peers", *(f"{peer}:{RELAY_PORT}" for peer in peers),
            "--directory", machine.deployment.data_directory, "--rate", schedule.rate,
            "--start-time", schedule.start_time, "--duration-s", schedule.duration_s]) as relay:
        cpu = measure_cpu(schedule, None)
        latencies_ns = finish_command(relay, schedule.duration_s + FINISH_TIMEOUT_S).split()
    histogram = Counter(int(float(f"{int(latency):.2e}")) for latency in latencies_ns)
    return cpu | {"histogram_ns": list(histogram.items()),
                  "writes_per_second": len(latencies_ns) / schedule.duration_s}


@contextmanager
def record_history(machine: Machine, result: Result) -> Iterator[None]:
    """Runs a writer and a reader, and then adds the check of their history to `result`.

    The volume keeps its contents, so each check covers the histories of all earlier runs too.
    """
    first_id = len(list(machine.run_directory.glob("*.history"))) + 1

    def build_command(action: str, client_id: int) -> list[str | Path | int]:
        return [HISTORY, action, "--config", machine.deployment.client_config,
                "--volume", machine.history_volume_name, "--client-id", client_id,
                "--chunk-count", HISTORY_VOLUME_CHUNK_COUNT, "--region-mib", 4,
                "--history", machine.run_directory / f"{client_id}.history"]

    with ExitStack() as stack:
        clients = [
            stack.enter_context(start_command(
                [*build_command("record", first_id + index), "--rate", HISTORY_RATE, *options]))
            for index, options in enumerate((["--writer", "--pages"], ["--pages"]))]
        yield
        for client in clients:
            client.terminate()
            finish_command(client, FINISH_TIMEOUT_S)
    run_command(*build_command("scan", first_id + len(clients)))
    check = subprocess.run(
        format_arguments([HISTORY, "check", *machine.run_directory.glob("*.history")]),
        capture_output=True, text=True)
    result["history"] = json.loads(check.stdout)


def measure_load(machine: Machine, schedule: Schedule) -> Result:
    workload = machine.run_directory / "workload.toml"
    workload.write_text(f"rate = {schedule.rate}\n{WORKLOAD}")
    node = machine.find_node(CHUNKSERVER)
    assert node is not None
    result: Result = {}
    epochs = machine.list_epochs()
    with record_history(machine, result), start_command([
            *machine.client_command, "--json", "bench", *machine.load_volume_names,
            "--workload", workload, "--overwrite", "--histograms", "--spin", 0,
            "--start-time", schedule.start_time, "--warmup", f"{WARMUP_S}s",
            "--duration", f"{schedule.duration_s}s"]) as bench:
        wait_for_phase(bench, "warm-up")
        result["start_delay_s"] = time.time() - schedule.start_time
        result |= measure_cpu(schedule, machine.find_pid(node))
        report = json.loads(finish_command(bench, schedule.duration_s + FINISH_TIMEOUT_S))
    writes = report["totals"]["writes"]
    return result | {
        "histogram_ns": writes["latency_histogram_ns"],
        "changed_epoch_count": sum(old != new for old, new in zip(epochs, machine.list_epochs())),
        "writes_per_second": writes["requests_per_second"],
        **{key: report[key] for key in ("longest_write_stall_ms", "unsubmitted_count",
                                        "verified_read_count", "mismatch_count")}}
