"""Measures another storage system with fio."""

import json
import time
from collections.abc import Callable, Sequence
from typing import Any

from .model import BenchmarkError, ClassResult, Load, RunResult, RunSettings, Stream
from .processes import finish_command, measure_cores, run_command, start_command

# A rate-limited fio job waits for its requests before it sleeps, so only independent jobs of
# depth 1 approximate Poisson arrivals. Latency still starts at submission, and is a lower bound.
POISSON_JOB_COUNT = 60
LOAD_TIMEOUT_S = 600


def convert_job(statistics: dict[str, Any]) -> ClassResult:
    latency_ns = statistics["lat_ns"]
    if "percentile" not in latency_ns:
        raise BenchmarkError("fio completed no request")
    p50_ms, p99_ms, p999_ms = (
        latency_ns["percentile"][f"{percent:.6f}"] / 1e6 for percent in (50, 99, 99.9))
    return ClassResult(p50_ms, p99_ms, p999_ms, max_ms=latency_ns["max"] / 1e6,
                       requests_per_second=statistics["iops"],
                       mib_per_second=statistics["bw_bytes"] / 2**20, worst_volume_p99_ms=p99_ms)


def make_job_arguments(load: Load, stream: Stream, job_count: int) -> list[str]:
    arguments = [f"--name={stream.name}", "--new_group", f"--rw=rand{stream.operation}",
                 f"--bs={stream.size_bytes}", f"--iodepth={stream.depth}"]
    if load.rate is None:
        return [*arguments, f"--numjobs={job_count}"]
    return [*arguments, f"--numjobs={POISSON_JOB_COUNT}", "--rate_process=poisson",
            f"--rate_iops={load.rate // POISSON_JOB_COUNT}"]


class FioPeer:
    """A running system. `target_arguments` select fio's engine and the volume, which is
    overwritten. `list_server_pids` returns the processes whose CPU time counts. With several
    regions, `target_arguments` give each job an offset, and a depth above 1 has a job for each."""

    def __init__(self, name: str, target_arguments: Sequence[str],
                 list_server_pids: Callable[[], Sequence[int]], settings: RunSettings,
                 region_count: int = 1) -> None:
        self.name = name
        self._list_server_pids = list_server_pids
        self._settings = settings
        self._command = ["fio", "--output-format=json", "--thread", "--direct=1",
                         f"--size={settings.working_set_mib // region_count}M", *target_arguments]
        self._region_count = region_count
        self._is_prefilled = False

    def supports_load(self, load: Load) -> bool:
        return load.runs_on_fio_peers and load.fault is None

    def prepare_volumes(self, load: Load) -> None:
        if not self._is_prefilled:
            run_command(*self._command, "--name=prefill", "--rw=write", "--bs=4M", "--iodepth=8",
                        f"--numjobs={self._region_count}", timeout_s=LOAD_TIMEOUT_S)
            self._is_prefilled = True

    def release_volumes(self) -> None:
        """The one volume serves every load."""

    def run_load(self, load: Load, inject_fault: Callable[[], None] | None = None) -> RunResult:
        settings = self._settings.scale_to_load(load)
        command = [*self._command, "--time_based", f"--runtime={1000 * settings.duration_s:.0f}ms",
                   f"--ramp_time={1000 * settings.warmup_s:.0f}ms", "--randrepeat=0",
                   "--norandommap", "--group_reporting", "--lat_percentiles=1",
                   "--percentile_list=50:99:99.9"]
        for stream in load.streams:
            job_count = load.volumes.volume_count * (self._region_count if stream.depth > 1 else 1)
            command += make_job_arguments(load, stream, job_count)
        server_cores = 0.0
        with start_command(command) as process:
            # fio does not announce its start; the margin covers its connection setup.
            time.sleep(settings.warmup_s + 0.25 * settings.duration_s)
            if inject_fault is not None:
                inject_fault()
            elif load.rate is None:  # The jobs of a Poisson load take longer than that to connect.
                server_cores = measure_cores(self._list_server_pids(), 0.7 * settings.duration_s)
            output = finish_command(process, settings.duration_s + LOAD_TIMEOUT_S)
        # Some engines print messages before the report.
        report = json.JSONDecoder().raw_decode(output, output.index('{\n  "fio version"'))[0]
        jobs = {job["jobname"]: job for job in report["jobs"]}
        classes = {stream.name: convert_job(jobs[stream.name][stream.operation])
                   for stream in load.streams}
        stall_ms = max(job["write"]["lat_ns"]["max"] for job in jobs.values()) / 1e6
        return RunResult(classes, server_cores, longest_write_stall_ms=stall_ms, details=report)
