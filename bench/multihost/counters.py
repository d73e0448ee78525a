"""The resource use of one storage machine in each phase."""

import os
import time
from contextlib import suppress
from pathlib import Path

from outside.deployment import CHUNKSERVER
from suite.model import BenchmarkError
from suite.processes import read_cpu_seconds, read_disk_request_counts, read_max_resident_mib

from .fleet import Machine
from .schedule import sleep_until

LOG_MESSAGES = {"lost_lease_count": "the lease had expired",
                "released_epoch_count": "released epoch"}


def read_machine_counters(machine: Machine) -> dict[str, float]:
    """Each key names the counter's rate."""
    user, nice, system, _, _, irq, softirq, steal = (
        int(ticks) / os.sysconf("SC_CLK_TCK")
        for ticks in Path("/proc/stat").read_text().split()[1:9])
    write_count, flush_count = read_disk_request_counts(machine.deployment.data_directory)
    return {"machine_cores": user + nice + system + irq + softirq, "steal_cores": steal,
            "disk_writes_per_second": write_count, "disk_flushes_per_second": flush_count}


def measure_resources(machine: Machine, end_time: float) -> dict[str, float]:
    """Sleeps until the Unix time `end_time`, and returns the use until then."""
    node = machine.find_node(CHUNKSERVER)
    assert node is not None
    pid = machine.find_pid(node)
    log_path = machine.get_log_path(node)
    start_time, log_offset = time.time(), log_path.stat().st_size
    start_counters = read_machine_counters(machine)
    start_cpu_s = 0 if pid is None else read_cpu_seconds([pid])
    sleep_until(end_time)
    elapsed_s = time.time() - start_time
    result = {key: (value - start_counters[key]) / elapsed_s
              for key, value in read_machine_counters(machine).items()}
    if pid is not None and machine.find_pid(node) == pid:
        with suppress(BenchmarkError):  # The process has just been killed.
            result |= {"server_cores": (read_cpu_seconds([pid]) - start_cpu_s) / elapsed_s,
                       "server_mib": read_max_resident_mib([pid])}
    log = log_path.read_bytes()[log_offset:].decode(errors="replace")
    return result | {key: log.count(message) for key, message in LOG_MESSAGES.items()}
