"""Runs `cleat-load`, which keeps a set of volumes prepared for several verified loads."""

import json
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from .cleat_cluster import wait_for_phase
from .model import (BenchmarkError, ClassResult, Interface, Load, RunResult, RunSettings, Stream,
                    VolumeSet)
from .processes import Command, finish_command, start_command

READ_BACK_TIMEOUT_S = 600


def convert_class(summary: dict[str, Any]) -> ClassResult:
    latency_us = summary["latency_us"]
    if summary["count"] == 0:  # Its requests span the whole measured time.
        latency_us = summary["service_time_us"]
    return ClassResult(
        p50_ms=latency_us["p50"] / 1000,
        p99_ms=latency_us["p99"] / 1000,
        p999_ms=latency_us["p99.9"] / 1000,
        max_ms=latency_us["max"] / 1000,
        requests_per_second=summary["requests_per_second"],
        mib_per_second=summary["bytes_per_second"] / 2**20,
        worst_volume_p99_ms=summary["worst_volume"]["latency_us"]["p99"] / 1000)


def format_stream(stream: Stream) -> str:
    return f"""[[stream]]
name = "{stream.name}"
operation = "{stream.operation}"
size = "{stream.size_bytes}B"
alignment = "{stream.size_bytes if stream.is_aligned else 1}B"
arrival = "closed-loop"
depth = {stream.depth}
"""


class LoadProcess:
    """One `cleat-load` process. `workload_path` is a scratch file."""

    def __init__(self, process: "subprocess.Popen[str]", workload_path: Path) -> None:
        self._process = process
        self._workload_path = workload_path
        self._read_line()
        self._idle_since = time.monotonic()

    def start_load(self, load: Load, settings: RunSettings) -> None:
        """Returns when the measured time begins."""
        time.sleep(max(0, self._idle_since + load.idle_s - time.monotonic()))
        if load.preset is None:
            self._workload_path.write_text("".join(map(format_stream, load.streams)))
        request = {"workload": load.preset or str(self._workload_path), "rate": load.rate or 0,
                   "warmup_s": settings.warmup_s, "duration_s": settings.duration_s}
        print(json.dumps(request), file=self._process.stdin, flush=True)
        wait_for_phase(self._process, "measure")

    def finish_load(self) -> RunResult:
        report = json.loads(self._read_line())
        self._idle_since = time.monotonic()
        classes = report["streams"] | report["totals"]
        return RunResult(
            classes={name: convert_class(summary) for name, summary in classes.items()},
            longest_write_stall_ms=report["longest_write_stall_ms"],
            lateness_p99_ms=report["generator_lateness_us"]["p99"] / 1000,
            timeline=report["timeline"], details=report)

    def get_pid(self) -> int:
        return self._process.pid

    def list_worker_pids(self) -> list[int]:
        pid = self.get_pid()
        return list(map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()))

    def read_back(self) -> None:
        finish_command(self._process, READ_BACK_TIMEOUT_S)

    def _read_line(self) -> str:
        assert self._process.stdout is not None and self._process.stderr is not None
        if line := self._process.stdout.readline():
            return str(line)
        raise BenchmarkError(self._process.stderr.read().strip()[-1000:])


@contextmanager
def start_load_process(command: Command, names: Sequence[str], volumes: VolumeSet,
                       working_set_mib: int, workload_path: Path) -> Iterator[LoadProcess]:
    command = [*command, *names, "--workload", volumes.layout_preset,
               "--working-set-mib", working_set_mib,
               *([] if volumes.is_prefilled else ["--no-prefill"]),
               *(["--no-polling"] if volumes.interface is Interface.C_API_WITHOUT_POLLING else [])]
    with start_command(command, stdin=subprocess.PIPE) as process:
        yield LoadProcess(process, workload_path)
