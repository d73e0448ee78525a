"""One storage machine's part of a measurement. All machines begin at the same Unix time."""

import json
import subprocess
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from harness.command import BUILD_DIRECTORY
from outside.deployment import CHUNKSERVER
from suite.cleat_cluster import wait_for_phase
from suite.model import BenchmarkError
from suite.processes import finish_command, format_arguments, run_command, start_command

from .counters import measure_resources
from .faults import inject_faults, is_partitioned
from .fleet import HISTORY_VOLUME_CHUNK_COUNT, Machine
from .schedule import HEAL_RACK, PARTITION_RACK, PHASE_DURATION_S, STEADY, Schedule, sleep_until

HISTORY = BUILD_DIRECTORY / "bin" / "cleat_history"
RELAY = BUILD_DIRECTORY / "bin" / "cleat-relay"
RELAY_PORT = 7002
MAX_RELAY_PEER_COUNT = 16
RELAY_WARMUP_S = 3
STALL_LIMIT_S = 15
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


def build_histogram(buckets: Iterable[tuple[int, int]]) -> list[tuple[int, int]]:
    """Merges pairs of a latency and a count, with latencies rounded to three digits."""
    histogram: Counter[int] = Counter()
    for latency_ns, count in buckets:
        histogram[int(float(f"{latency_ns:.2e}"))] += count
    return list(histogram.items())


def measure_roofline(machine: Machine, schedule: Schedule) -> Result:
    if machine.find_node(CHUNKSERVER) is None:
        return {"phases": {}}
    duration_s = schedule.steady_duration_s
    hosts = [node.host for node in machine.deployment.list_nodes(CHUNKSERVER)]
    index = hosts.index(machine.host)
    peers = (hosts[index + 1:] + hosts[:index])[:MAX_RELAY_PEER_COUNT]
    with start_command([
            RELAY, "--listen", f"{machine.host}:{RELAY_PORT}",
            "--peers", *(f"{peer}:{RELAY_PORT}" for peer in peers),
            "--directory", machine.deployment.data_directory, "--rate", schedule.rate,
            "--start-time", schedule.start_time, "--duration-s", duration_s]) as relay:
        sleep_until(schedule.start_time + RELAY_WARMUP_S)
        resources = measure_resources(machine, schedule.start_time + RELAY_WARMUP_S + duration_s)
        latencies_ns = finish_command(relay, FINISH_TIMEOUT_S).split()
    histogram = build_histogram((int(latency_ns), 1) for latency_ns in latencies_ns)
    return {"phases": {STEADY: {"histogram_ns": histogram, **resources}}}


@contextmanager
def record_history(machine: Machine, stall_limit_s: int, result: Result) -> Iterator[None]:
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
        format_arguments([HISTORY, "check", "--stall-limit", stall_limit_s,
                          *machine.run_directory.glob("*.history")]),
        capture_output=True, text=True)
    result["history"] = json.loads(check.stdout)


def run_load(machine: Machine, schedule: Schedule) -> Result:
    workload = machine.run_directory / "workload.toml"
    workload.write_text(f"rate = {schedule.rate}\n{WORKLOAD}")
    with start_command([
            *machine.client_command, "--json", "bench", *machine.load_volume_names,
            "--workload", workload, "--overwrite", "--histograms", "--spin", 0,
            "--start-time", schedule.start_time, "--warmup", "0s",
            "--duration", f"{schedule.duration_s}s",
            "--timeout", f"{schedule.duration_s + FINISH_TIMEOUT_S}s"]) as bench:
        wait_for_phase(bench, "warm-up")
        start_delay_s = time.time() - schedule.start_time
        phases: Result = {name: measure_resources(machine, schedule.start_time + seconds.stop)
                          for name, seconds in schedule.phases.items()}
        # A run with failed requests or wrong reads exits with status 1, and has a report too.
        output, errors = bench.communicate(timeout=2 * FINISH_TIMEOUT_S)
    if not output:
        raise BenchmarkError(f"`cleat bench` printed no report: {errors.strip()}")
    report = json.loads(output)
    timeline = {round(interval["start_s"] + start_delay_s): interval["latency_histogram_ns"]
                for interval in report["small_write_timeline"]}
    for name, seconds in schedule.phases.items():
        phases[name]["histogram_ns"] = build_histogram(
            bucket for second in seconds for bucket in timeline.get(second, []))
    return {"phases": phases, "start_delay_s": start_delay_s, "messages": errors,
            "max_latency_ms_by_second": {
                second: max(buckets)[0] // 10**6 for second, buckets in timeline.items()},
            "writes_per_second": report["totals"]["writes"]["requests_per_second"],
            **{key: report[key] for key in ("unsubmitted_count", "error_count",
                                            "verified_read_count", "mismatch_count")}}


def measure_client(machine: Machine, schedule: Schedule) -> Result:
    """A partitioned client can reach no server, so its wait is no stall of the cluster."""
    partition_s = PHASE_DURATION_S if is_partitioned(machine, schedule) else 0
    result: Result = {}
    epochs = machine.list_epochs()
    with record_history(machine, STALL_LIMIT_S + partition_s, result):
        result |= run_load(machine, schedule)
    if partition_s:
        del result["phases"][PARTITION_RACK], result["phases"][HEAL_RACK]
    else:
        result["history_stall_s"] = max(result["history"]["stalls_us"]["none"]) / 1e6
    return result | {
        "changed_epoch_count": sum(old != new for old, new in zip(epochs, machine.list_epochs()))}


def measure_load(machine: Machine, schedule: Schedule) -> Result:
    with ThreadPoolExecutor(1) as executor:
        faults = executor.submit(inject_faults, machine, schedule)
        has_client = machine.find_node(CHUNKSERVER) is not None
        result = measure_client(machine, schedule) if has_client else {"phases": {}}
        return result | {"injected_faults": faults.result()}
