"""Stores the measured values, and renders them as a table and a plot."""

import json
import statistics
from dataclasses import asdict, dataclass, field
from pathlib import Path

from .model import BASELINE_NAME, CLEAT_NAME, MEMORY, BenchmarkError
from .processes import install_packages
from .rows import LATENCY_LIMIT_MS
from .targets import list_rows, make_write_roofline_metric

FORMAT_VERSION = 2


@dataclass
class Results:
    # By row key and system: one value per repeat.
    values: dict[str, dict[str, list[float]]] = field(default_factory=dict)
    # By system: (offered writes/s, achieved writes/s, p99 in ms) for each step of each repeat.
    curves: dict[str, list[tuple[int, float, float]]] = field(default_factory=dict)
    failures: list[str] = field(default_factory=list)

    def add_value(self, key: str, system_name: str, value: float) -> None:
        self.values.setdefault(key, {}).setdefault(system_name, []).append(value)

    def save_file(self, path: Path) -> None:
        path.write_text(json.dumps({"version": FORMAT_VERSION, **asdict(self)}, ensure_ascii=False))

    def merge_file(self, path: Path) -> None:
        try:
            stored = json.loads(path.read_text())
        except (OSError, ValueError) as error:
            raise BenchmarkError(f"cannot read {path}: {error}") from error
        if not isinstance(stored, dict) or stored.get("version") != FORMAT_VERSION:
            raise BenchmarkError(f"{path} is not a results file of version {FORMAT_VERSION}")
        for key, values_by_system in stored["values"].items():
            for system_name, values in values_by_system.items():
                for value in values:
                    self.add_value(key, system_name, value)
        for name, points in stored["curves"].items():
            self.curves.setdefault(name, []).extend(points)
        self.failures += stored["failures"]


def format_number(value: float) -> str:
    return f"{value:,.0f}" if value >= 99.95 else f"{value:.3g}"


def format_cell(values: list[float], higher_is_better: bool) -> str:
    if len(values) <= 1:
        return "".join(format_number(value) for value in values)
    worst = min(values) if higher_is_better else max(values)
    return f"{format_number(statistics.median(values))} ({format_number(worst)})"


def format_baseline_ratio(values: dict[str, list[float]]) -> str:
    if CLEAT_NAME not in values or BASELINE_NAME not in values:
        return ""
    current, baseline = (statistics.median(values[name]) for name in (CLEAT_NAME, BASELINE_NAME))
    return format_number(current / baseline) if baseline else ""


def format_table(results: Results) -> str:
    """Returns Markdown. Each cell is the median of the repeats, then the worst in parentheses."""
    names = list(dict.fromkeys(name for systems in results.values.values() for name in systems))
    header = ["#", "Profile", "Measure", "Target", *names]
    if BASELINE_NAME in names:
        header.append(f"{CLEAT_NAME} ÷ {BASELINE_NAME}")
    lines = [header, ["---"] * len(header)]
    for row in list_rows():
        if values := results.values.get(row.key):
            cells = [format_cell(values.get(name, []), row.higher_is_better) for name in names]
            if BASELINE_NAME in names:
                cells.append(format_baseline_ratio(values))
            lines.append(
                [row.target_id, row.load.profile.name, row.description, row.target, *cells])
    table = "".join(f"| {' | '.join(line)} |\n" for line in lines)
    return table + "".join(f"\nFAILED: {failure}\n" for failure in results.failures)


def save_plot(results: Results, path: Path) -> None:
    """Draws the median p99 at each rate, with a bar from the best to the worst repeat."""
    install_packages("python3-matplotlib")
    # Debian 12 has no type stubs for this library.
    from matplotlib import figure, ticker  # type: ignore[import]

    plot = figure.Figure(figsize=(8, 5), layout="tight")
    axes = plot.subplots()
    for name, points in results.curves.items():
        steps = [[point for point in points if point[0] == rate]
                 for rate in sorted({point[0] for point in points})]
        achieved = [statistics.median(point[1] for point in step) for step in steps]
        latencies = [[point[2] for point in step] for step in steps]
        line, = axes.plot(achieved, [statistics.median(step) for step in latencies], "o-",
                          label=name)
        axes.vlines(achieved, [min(step) for step in latencies], [max(step) for step in latencies],
                    color=line.get_color(), alpha=0.4)
    for values in results.values.get(make_write_roofline_metric(MEMORY).key, {}).values():
        axes.axhline(statistics.median(values), color="black", linestyle=":",
                     label="Roofline, memory (p50 at depth 1)")
    axes.axhline(LATENCY_LIMIT_MS, color="gray", linestyle="--")
    axes.set(xscale="log", yscale="log", xlabel="Achieved 16 KiB writes/s", ylabel="p99, ms")
    axes.xaxis.set_major_locator(ticker.LogLocator(subs=(1, 2, 5)))
    for axis in (axes.xaxis, axes.yaxis):
        axis.set_major_formatter(lambda value, _: format_number(value))
        axis.set_minor_formatter(ticker.NullFormatter())
    axes.grid(alpha=0.3)
    axes.legend()
    plot.savefig(path, dpi=100)
