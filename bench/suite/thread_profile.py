"""Divides the wall time of chunkservers' threads among activities, with `perf`. Needs root."""

import re
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

from .processes import run_command

SAMPLE_RATE_HZ = 199
SHARD_THREAD_NAME = "shard-0"
# A sample belongs to the first activity whose pattern matches its stack.
STACK_PATTERNS = {
    "polling": re.compile(r"SpinForEvents|sched_yield"),
    "network": re.compile(r"sock_(send|recv)msg|sys_(send|recv)|tcp_|net_rx_action"),
    "disk": re.compile(r"shmem_|ext4_|vfs_(read|write|fsync)|sys_p(read|write)|io_(read|write)\b"),
    "tls": re.compile(r"aes_gcm|TlsStream"),
    "computing": re.compile(""),
}
ACTIVITIES = [*STACK_PATTERNS, "runnable", "sleeping"]


def find_shard_thread(pid: int) -> int:
    rows = run_command("ps", "-L", "--pid", pid, "--format", "tid=,comm=").splitlines()
    return next(int(row.split()[0]) for row in rows if row.split()[1] == SHARD_THREAD_NAME)


def read_thread_seconds(thread_id: int) -> tuple[float, float]:
    """Returns the time that the thread has run, and has waited for a core."""
    running_ns, runnable_ns, _ = Path(f"/proc/{thread_id}/schedstat").read_text().split()
    return int(running_ns) / 1e9, int(runnable_ns) / 1e9


def count_shard_samples(profile_path: Path) -> Counter[tuple[int, str]]:
    counts: Counter[tuple[int, str]] = Counter()
    script = run_command("perf", "script", "--input", profile_path, "--fields", "comm,pid,ip,sym",
                         "--comms", SHARD_THREAD_NAME, "--no-inline")
    for sample in script.strip().split("\n\n"):
        activity = next(name for name, pattern in STACK_PATTERNS.items() if pattern.search(sample))
        counts[int(sample.split()[1]), activity] += 1
    return counts


class ShardProfile:
    """Samples the shard threads of `pids` for `duration_s`. The analysis is separate, because it
    would disturb a running load."""

    def __init__(self, pids: Sequence[int], duration_s: float, profile_path: Path) -> None:
        self._profile_path = profile_path
        # perf cannot attach to a whole process whose io_uring workers start and exit.
        threads = {pid: find_shard_thread(pid) for pid in pids}
        start_s = time.monotonic()
        before = {pid: read_thread_seconds(threads[pid]) for pid in pids}
        run_command("perf", "record", "--event", "cpu-clock", "--freq", SAMPLE_RATE_HZ, "-g",
                    "--no-buildid", "--no-inherit", "--output", profile_path,
                    "--tid", ",".join(map(str, threads.values())),
                    "sleep", str(duration_s), timeout_s=duration_s + 120)
        elapsed_s = time.monotonic() - start_s
        self._scheduler_shares = {
            pid: [(end - start) / elapsed_s
                  for start, end in zip(before[pid], read_thread_seconds(threads[pid]))]
            for pid in pids}

    def compute_shares(self) -> dict[int, dict[str, float]]:
        """Returns each activity's fraction of the wall time, by process ID."""
        counts = count_shard_samples(self._profile_path)
        shares = {}
        for pid, (running, runnable) in self._scheduler_shares.items():
            sample_count = max(1, sum(counts[pid, name] for name in STACK_PATTERNS))
            shares[pid] = {name: running * counts[pid, name] / sample_count
                           for name in STACK_PATTERNS}
            shares[pid] |= {"runnable": runnable, "sleeping": max(0, 1 - running - runnable)}
        return shares
