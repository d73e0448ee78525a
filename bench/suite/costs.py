"""Counts the work of running processes. Unlike latencies, these counts are stable under noise."""

import os
import re
import sys
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from .model import Cost, CostRates
from .processes import install_packages, read_cpu_seconds, run_command

ALLOCATION_VARIABLE = "CLEAT_ALLOCATION_DIRECTORY"


def enable_call_counting(bin_directory: Path, directory: Path) -> None:
    """Counts allocations and system calls too. Needs root, and adds latency."""
    install_packages("linux-perf")
    os.environ[ALLOCATION_VARIABLE] = str(directory)
    os.environ["LD_PRELOAD"] = str(
        bin_directory.resolve().parent / "lib" / "libcleat_allocation_counter.so")


def read_context_switch_count(pids: Sequence[int]) -> int:
    count = 0
    for path in (path for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/status")):
        with suppress(FileNotFoundError, ProcessLookupError):  # The thread has ended.
            count += sum(map(int, re.findall(r"ctxt_switches:\s+(\d+)", path.read_text())))
    return count


def read_sent_segment_count(pids: Sequence[int]) -> int:
    sockets = run_command("ss", "--tcp", "--info", "--processes", "--numeric", "--oneline")
    return sum(int(count) for pid, count in re.findall(r"pid=(\d+).* segs_out:(\d+)", sockets)
               if int(pid) in pids)


def read_allocation_count(pids: Sequence[int]) -> int:
    paths = [Path(os.environ[ALLOCATION_VARIABLE], str(pid)) for pid in pids]
    return sum(int.from_bytes(path.read_bytes(), sys.byteorder) for path in paths if path.exists())


def count_system_calls(pids: Sequence[int], duration_s: float) -> int:
    """Needs root. perf mounts tracefs, so it gets a mount namespace of its own."""
    output = run_command("unshare", "--mount", "perf", "stat", "--log-fd", 1, "-x", ",",
                         "--event", "raw_syscalls:sys_enter", "--pid", ",".join(map(str, pids)),
                         "sleep", str(duration_s), timeout_s=duration_s + 60)
    return int(output.strip().split(",")[0])


def measure_cost_rates(pids: Sequence[int], duration_s: float) -> CostRates:
    """Takes `duration_s`, and returns each cost of all `pids` together, per second."""
    def measure_rate(cost: Cost) -> float:
        if cost is Cost.SYSTEM_CALLS:
            return count_system_calls(pids, duration_s) / duration_s
        read_count = {Cost.CPU_SECONDS: read_cpu_seconds, Cost.ALLOCATIONS: read_allocation_count,
                      Cost.CONTEXT_SWITCHES: read_context_switch_count,
                      Cost.PACKETS: read_sent_segment_count}[cost]
        start_count, start_time = read_count(pids), time.monotonic()
        time.sleep(max(0, end_time - start_time))
        return (read_count(pids) - start_count) / (time.monotonic() - start_time)

    end_time = time.monotonic() + duration_s
    costs = [Cost.CPU_SECONDS, Cost.CONTEXT_SWITCHES, Cost.PACKETS]
    if ALLOCATION_VARIABLE in os.environ:
        costs += [Cost.ALLOCATIONS, Cost.SYSTEM_CALLS]
    with ThreadPoolExecutor(len(costs)) as executor:
        return dict(zip(costs, executor.map(measure_rate, costs)))
