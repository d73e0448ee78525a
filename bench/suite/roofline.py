"""The cost of a loopback round trip and of a durable write, measured with `cleat-roofline`."""

import json
import math
from pathlib import Path

from .model import ROOFLINE_PRESET, ClassResult, Load, RunResult, RunSettings
from .processes import run_command

# The name of each class, its benchmark and its load. Polling is the fastest way to wait.
BENCHMARKS = (("round_trip", "round_trip_tls_polling", "--depth 1"),
              ("durable_write", "durable_write_polling", "--depth 1"),
              ("durable_write_peak", "durable_write_polling", "--depth 64"),
              ("fleet_rate_write", "durable_write_polling", "--loops 3 --rate 6000 --duration 3s"))


class HardwareRoofline:
    name = "Roofline"

    def __init__(self, program: Path, directory: Path, settings: RunSettings) -> None:
        self._settings = settings
        self._program = program
        self._directory = directory

    def supports_load(self, load: Load) -> bool:
        return load.preset == ROOFLINE_PRESET or load.runs_on_bare_log

    def prepare_volumes(self, load: Load) -> None:
        """`cleat-roofline` creates its own file."""

    def release_volumes(self) -> None:
        """`cleat-roofline` removes its own file."""

    def run_load(self, load: Load) -> RunResult:
        classes, reports = {}, {}
        duration_ms = round(1000 * self._settings.scale_to_load(load).duration_s)
        bare_log = ("commit", "durable_write_polling",
                    f"--group-commit --loops 3 --rate {load.rate} --duration {duration_ms}ms")
        for class_name, benchmark, options in [bare_log] if load.runs_on_bare_log else BENCHMARKS:
            report = reports[class_name] = json.loads(run_command(
                self._program, "--directory", self._directory, "--filter", benchmark,
                *options.split(), *load.profile.injection_options,
                timeout_s=300 + duration_ms / 1000))[benchmark]
            classes[class_name] = ClassResult(
                p50_ms=report["p50_us"] / 1000, p99_ms=report["p99_us"] / 1000,
                p999_ms=report["p999_us"] / 1000, max_ms=math.nan,
                requests_per_second=report["operations_per_second"], mib_per_second=math.nan,
                worst_volume_p99_ms=math.nan)
        return RunResult(classes, details=reports)
