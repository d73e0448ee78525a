"""Runs the selected rows on the systems of one profile."""

import json
import sys
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from .model import BenchmarkError, Load, RunResult, System
from .results import Results
from .rows import LATENCY_LIMIT_MS, Curve, Metric, RateSearch, Row

# A rate holds only if this fraction of it is achieved.
MIN_ACHIEVED_FRACTION = 0.95


def is_saturated(rate: int, result: RunResult) -> bool:
    return result.classes["page"].requests_per_second < MIN_ACHIEVED_FRACTION * rate


class Session:
    """Adds to `results`, and appends each load generator's full report to `report_log`."""

    def __init__(self, results: Results, report_log: Path, repeat_count: int) -> None:
        self._results = results
        self._report_log = report_log
        self._repeat_count = repeat_count
        self._systems: list[System] = []  # Those whose volumes are prepared and have not failed.

    def run_rows(self, rows: Sequence[Row], systems: Sequence[System]) -> None:
        """Prepares each set of volumes once. Faults go last, since they move the primaries."""
        for volumes in dict.fromkeys(
                row.load.volumes for row in sorted(rows, key=lambda row: bool(row.load.fault))):
            group = [row for row in rows if row.load.volumes == volumes]
            self._systems = [system for system in systems
                             if any(system.supports_load(row.load) for row in group)]
            self._call_concurrently("prepare", lambda system: system.prepare_volumes(group[0].load))
            for has_fault in (False, True):
                for _ in range(self._repeat_count):
                    self._run_repeat([row for row in group if bool(row.load.fault) == has_fault])
            self._call_concurrently("release", lambda system: system.release_volumes())

    def _run_repeat(self, rows: Sequence[Row]) -> None:
        """Runs each distinct load once on each system in turn."""
        metrics = [row for row in rows if isinstance(row, Metric)]
        for load in dict.fromkeys(metric.load for metric in metrics):
            for system in list(self._systems):
                if result := self._run_load(load, system):
                    for metric in metrics:
                        if metric.load == load and (value := metric.extract(result)) is not None:
                            self._results.add_value(metric.key, system.name, value)
        for row in rows:
            for system in list(self._systems):
                if isinstance(row, RateSearch):
                    self._search_rate(row, system)
                elif isinstance(row, Curve):
                    self._measure_curve(row, system)

    def _search_rate(self, search: RateSearch, system: System) -> None:
        low, high = 0, len(search.rates)  # The rates below index `low` hold.
        while low < high:
            index = (low + high) // 2
            rate = search.rates[index]
            result = self._run_load(replace(search.load, rate=rate), system)
            if result is None:
                return
            if is_saturated(rate, result) or result.classes["page"].p99_ms >= LATENCY_LIMIT_MS:
                high = index
            else:
                low = index + 1
        self._results.add_value(search.key, system.name, search.rates[low - 1] if low else 0)

    def _measure_curve(self, curve: Curve, system: System) -> None:
        for rate in curve.rates:
            result = self._run_load(replace(curve.load, rate=rate), system)
            if result is None:
                return
            page = result.classes["page"]
            self._results.curves.setdefault(system.name, []).append(
                (rate, page.requests_per_second, page.p99_ms))
            if is_saturated(rate, result):
                return

    def _run_load(self, load: Load, system: System) -> RunResult | None:
        if system not in self._systems or not system.supports_load(load):
            return None
        label = f"{system.name} {load.format_label()}"
        start_time = time.monotonic()
        try:
            result = system.run_load(load)
        except (BenchmarkError, OSError) as error:
            self._record_failure(system, f"{label}: {error}")
            return None
        print(f"{label}: {time.monotonic() - start_time:.1f} s", file=sys.stderr)
        with open(self._report_log, "a") as log:
            print(json.dumps({"run": label, "server_cores": result.server_cores,
                              "report": result.details}), file=log)
        return result

    def _call_concurrently(self, label: str, action: Callable[[System], None]) -> None:
        start_time = time.monotonic()
        with ThreadPoolExecutor() as executor:
            calls = [(system, executor.submit(action, system)) for system in self._systems]
        for system, call in calls:
            try:
                call.result()
            except (BenchmarkError, OSError) as error:
                self._record_failure(system, f"{system.name} {label}: {error}")
        print(f"{label}: {time.monotonic() - start_time:.1f} s", file=sys.stderr)

    def _record_failure(self, system: System, message: str) -> None:
        """The system skips its other loads on these volumes."""
        print(message, file=sys.stderr)
        self._results.failures.append(message)
        self._systems.remove(system)
