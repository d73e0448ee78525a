"""Divides the wall time of chunkservers' threads among activities, with `perf`. Needs root."""

import re
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

from .processes import run_command

SAMPLE_RATE_HZ = 199
SHARD_THREAD_NAME = "shard-0"
# Also the shard's network threads, and those of the emulated disk.
DATA_THREAD_PREFIXES = (SHARD_THREAD_NAME, "emulated-disk")
# A sample belongs to the first activity whose pattern matches its stack.
STACK_PATTERNS = {
    "polling": re.compile(r"SpinForEvents|sched_yield"),
    "network": re.compile(r"sock_(send|recv)msg|sys_(send|recv)|tcp_|net_rx_action"),
    "disk": re.compile(r"shmem_|ext4_|vfs_(read|write|fsync)|sys_p(read|write)|io_(read|write)\b"),
    "tls": re.compile(r"aes_gcm|TlsStream"),
    "computing": re.compile(""),
}
ACTIVITIES = [*STACK_PATTERNS, "runnable", "sleeping"]


def list_data_threads(pid: int) -> dict[int, str]:
    """Returns their names, by thread ID."""
    rows = run_command("ps", "-L", "--pid", pid, "--format", "tid=,comm=").splitlines()
    return {int(thread_id): name for thread_id, name in (row.split(maxsplit=1) for row in rows)
            if name.startswith(DATA_THREAD_PREFIXES)}


def read_thread_seconds(thread_id: int) -> tuple[float, float]:
    """Returns the time that the thread has run, and has waited for a core."""
    running_ns, runnable_ns, _ = Path(f"/proc/{thread_id}/schedstat").read_text().split()
    return int(running_ns) / 1e9, int(runnable_ns) / 1e9


def count_samples(profile_path: Path) -> Counter[tuple[int, str]]:
    """By thread ID and activity."""
    counts: Counter[tuple[int, str]] = Counter()
    script = run_command("perf", "script", "--input", profile_path, "--fields", "tid,ip,sym",
                         "--no-inline")
    for sample in script.strip().split("\n\n"):
        activity = next(name for name, pattern in STACK_PATTERNS.items() if pattern.search(sample))
        counts[int(sample.split()[0]), activity] += 1
    return counts


class ThreadProfile:
    """Samples the data threads of `pids` for `duration_s`. The analysis is separate, because it
    would disturb a running load."""

    def __init__(self, pids: Sequence[int], duration_s: float, profile_path: Path) -> None:
        self._profile_path = profile_path
        # perf cannot attach to a whole process whose io_uring workers start and exit.
        threads = {pid: list_data_threads(pid) for pid in pids}
        self.shard_thread_ids = {pid: thread_id for pid in pids for thread_id, name
                                 in threads[pid].items() if name == SHARD_THREAD_NAME}
        thread_ids = [thread_id for pid in pids for thread_id in threads[pid]]
        start_s, before = time.monotonic(), list(map(read_thread_seconds, thread_ids))
        run_command("perf", "record", "--event", "cpu-clock", "--freq", SAMPLE_RATE_HZ, "-g",
                    "--no-buildid", "--no-inherit", "--output", profile_path,
                    "--tid", ",".join(map(str, thread_ids)), "sleep", str(duration_s),
                    timeout_s=duration_s + 120)
        elapsed_s = time.monotonic() - start_s
        self._scheduler_shares = {
            thread_id: [(end - start) / elapsed_s
                        for start, end in zip(seconds, read_thread_seconds(thread_id))]
            for thread_id, seconds in zip(thread_ids, before)}

    def compute_shares(self) -> dict[int, dict[str, float]]:
        """Returns each activity's fraction of the wall time, by thread ID."""
        counts = count_samples(self._profile_path)
        shares = {}
        for thread_id, (running, runnable) in self._scheduler_shares.items():
            sample_count = max(1, sum(counts[thread_id, name] for name in STACK_PATTERNS))
            shares[thread_id] = {
                **{name: running * counts[thread_id, name] / sample_count
                   for name in STACK_PATTERNS},
                "runnable": runnable, "sleeping": max(0, 1 - running - runnable)}
        return shares
